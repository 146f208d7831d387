# No inodes stop ranges

**This is open.** A model-run test of the core found it, with `core-no_inodes_and_a_split_stop_reads`.

**How it shows.** Storage nodes whose volumes have no free inode restart without end once a range splits. Reads then stop.

**The cause, by reading.** The sync that ends a split makes files, and its failure is fatal. The reserve holds bytes, but no inodes.

**A proposed fix.** Keep spare files in the reserve, and let that sync wait. Nothing was tried yet.

**The test.** `test_a_split_on_a_volume_without_inodes_does_not_restart_its_node` is expected to fail.
