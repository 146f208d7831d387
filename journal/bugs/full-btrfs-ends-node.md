# A btrfs volume that was kept full ended its node

A model-run test of what Keyfall assumes of other systems found it. Its script is `repro/open/assume-full_btrfs_stops_reads`.

**How it showed.** Storage nodes exited with "No space left on device" while another program kept their volumes full.

**The cause.** What must change on a full disk is overwritten in place, but on btrfs that needs a new block.

**The fix.** On btrfs, each new file of a node's volumes gets the attribute `NOCOW`. The attribute cannot be given to a file that has data, so an earlier release's files lack it, and so does a file's first overwrite after a snapshot. ZFS has no such attribute.

**The cost.** btrfs neither checksums nor compresses such files. Keyfall has checksums of its own, and ciphertext does not compress. Creating a file takes one more system call.

**The test.** `test_a_node_outlasts_a_btrfs_volume_that_is_kept_full`.
