# Disk alert misses catalog disk

A model-run test of what the code assumes about other software found it, with `repro/open/assume-disk_alert_never_fires_for_catalog_disk`.

**How it showed.** The alert `KeyfallDiskFilling` could not fire for a `catalog_only` disk.

**The cause.** It took `free_bytes + stored_bytes` for the disk's size, but `stored_bytes` counts only segments.

**The fix.** Nodes export `keyfall_volume_bytes`, and the alert divides by that. Counting other files in `stored_bytes` would have spared operators a new rule, but changed a metric's meaning.

**The tests.** `test_the_alert_for_a_filling_disk_fires_for_a_catalog_only_disk`. It had the old rule's formula in it. It now has the new one, with the same disk and threshold, and also checks the size.
