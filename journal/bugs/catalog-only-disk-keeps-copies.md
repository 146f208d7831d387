# Catalog only disk keeps copies

A model-run test of storage found it, with `repro/open/store-catalog_only_disk_keeps_copies_for_good`.

**How it showed.** A `catalog_only` disk kept the copies of groups that moved while it was down.

**The cause.** A disk keeps the copies of groups that are due back, but `move_back` never picks a `catalog_only` disk.

**The fix.** From format 6, each renewal of such a disk ends what is due back to it. That also frees disks on which the copies were left under 0.2.0.

**The tests.** `test_a_catalog_only_disk_drops_the_copies_that_moved_while_it_was_down` and `a_disk_for_the_catalog_awaits_no_group_that_moved_while_it_was_down`.
