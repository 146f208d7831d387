# Full btrfs ends node

**This is open.** A model-run test of what the code assumes about other software found it, with `repro/open/assume-full_btrfs_stops_reads`.

**How it shows.** A storage node exits on a btrfs volume that another program keeps full. Use ext4 or XFS, or mount with `nodatacow`.

**The cause, by reading.** The superblock and the Raft log rely on overwriting in place, but on btrfs an overwrite needs a new block. With `nodatacow` no node ended.

**A proposed fix.** Set `FS_NOCOW_FL` on each volume's folder before its first file is made. Nothing was tried yet.

**The test.** `test_a_node_outlasts_a_btrfs_volume_that_is_kept_full` is expected to fail.
