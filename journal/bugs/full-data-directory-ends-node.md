# Full data directory ends node

**This is open.** A model-run test of power cuts and volumes found it, with `repro/open/power-full_data_dir_beside_mounts_ends_node`.

**How it shows.** With `catalog/` and `segments/` on mounts, a full data directory restarts the node at each split of a range. `status` does not name the node.

**The cause, by reading.** `Database::sync` replaces `catalog.mark` in the data directory, whose volume has no ballast, and the error is fatal.

**A proposed fix.** Overwrite the mark in place, and give that volume a ballast. Nothing was tried yet.

**The test.** `test_a_full_data_directory_beside_mounts_does_not_restart_its_node` is expected to fail.
