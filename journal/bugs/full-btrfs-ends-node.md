# A btrfs volume that was kept full ended its node

A model-run test of what Keyfall assumes of other systems found it. Its script is `repro/open/assume-full_btrfs_stops_reads`.

**How it showed.** Storage nodes exited with "No space left on device" while another program kept their volumes full.

**The cause.** What must change on a full disk is overwritten in place, but on btrfs that needs a new block.

**The fix.** On btrfs, a starting storage node gives its folders the attribute `NOCOW`, which new files inherit. A file that has data cannot take it, so the few that are overwritten are first replaced by copies. A file's first overwrite after a snapshot still needs a block, and ZFS has no such attribute.

**What failed.** Giving the attribute only to new files passed the test, but not the script, which copies a used disk onto btrfs. An upgrade would have failed alike. The test now does that too. A model-run test of the fix then found `fences.reserve` left out, so the first revocation on such volumes stopped all reads.

**The cost.** btrfs neither checksums nor compresses such files. Keyfall has checksums of its own, and ciphertext does not compress. A start lists its folders once more.

**The test.** `test_a_node_outlasts_a_btrfs_volume_that_is_kept_full`.

**Expected failure.** `test_a_node_outlasts_a_btrfs_volume_that_is_kept_full` shows what is left, in its case with a snapshot. The node outlasted one snapshot in two runs of twenty, so the test takes up to ten.
