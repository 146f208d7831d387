# Leak during prune counts old reads

**This is open.** A model-run test of the design found it, with `repro/open/design-leak_during_prune_marks_old_reads`.

**How it shows.** A leak that is answered while a `key prune` is open counts reads since the earlier leak. Too many objects are then `read: true`.

**The cause, by reading.** A prune puts the earlier job's `exposing_versions` into its own, and a leak that joins it keeps them.

**A proposed fix.** Let a leak that joins a prune begin its own bounds. Nothing was tried yet.

**The test.** `test_a_leak_during_a_prune_counts_no_earlier_read` is expected to fail.
