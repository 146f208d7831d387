# Drained disk is outstanding

A model-run test of storage found it, with `repro/open/store-certificate_lists_drained_disk`.

**How it showed.** A disk that was drained and then replaced was listed as outstanding. A write-off named it as unsearched.

**The cause.** `change_disk` filed the displaced disk under `former_disks`, even if it left empty.

**The fix.** From format 6, that record has `left_empty`. It is set if the disk was drained, or was evicted and had confirmed its erasure. Certificates and write-offs leave such a disk out.

**What was not chosen.** Dropping the record would be simpler. But the disk may still have its catalog, and needs its sealing key to erase that.

**What stays.** Nothing shows whether a disk that was replaced before format 6 was empty, so it stays listed for keys of its time.

**The tests.** `test_a_disk_that_was_drained_and_replaced_is_not_outstanding`, `a_drained_disk_that_is_replaced_is_listed_only_before_format_6` and `a_disk_that_is_replaced_before_it_is_empty_or_after_it_has_rejoined_is_listed`.

**Expected failure.** `a_disk_that_was_drained_and_replaced_in_format_5_is_not_outstanding` shows what is left.
