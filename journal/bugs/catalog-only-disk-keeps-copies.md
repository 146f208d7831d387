# Catalog only disk keeps copies

**This is open.** A model-run test of storage found it, with `repro/open/store-catalog_only_disk_keeps_copies_for_good`.

**How it shows.** A `catalog_only` disk keeps the copies of groups that moved while it was down.

**The cause, by reading.** The disk keeps the copies of groups that are due back, but `move_back` never picks a `catalog_only` disk.

**A proposed fix.** Expect no return to such a disk. Nothing was tried yet.

**The test.** `test_a_catalog_only_disk_drops_the_copies_that_moved_while_it_was_down` is expected to fail.
