# Disk alert misses catalog disk

**This is open.** A model-run test of what the code assumes about other software found it, with `repro/open/assume-disk_alert_never_fires_for_catalog_disk`.

**How it shows.** The alert `KeyfallDiskFilling` cannot fire for a `catalog_only` disk. Watch that volume by other means.

**The cause, by reading.** The alert takes `free_bytes + stored_bytes` for the disk's size, but `stored_bytes` counts only segments.

**A proposed fix.** Export the volume's size. Nothing was tried yet.

**The test.** `test_the_alert_for_a_filling_disk_fires_for_a_catalog_only_disk` is expected to fail.
