# Two short rollbacks and an eviction undo a write

Open. What [the fix for two short rollbacks](two-short-rollbacks.md) left; found by reading it, then shown on real processes.

**How it shows.** Three of five storage nodes take an overwrite and crash. Two return on images from before it, and the third stays away. Once its eviction begins, reads give the old value.
The images are either whole disks that are less than one renewal old, or `catalog/` alone, five seconds old.

**Cause.** Once every silent voter is being evicted, restarted voters vouch for each other. Control knows a disk's age only to within one renewal, and the stamp in `catalog/` advances only once a minute.

**Tests.** `test_an_eviction_does_not_let_two_old_disks_undo_a_write` and `test_catalog_folders_that_went_back_seconds_undo_no_write`, both seen to fail.
