# Another cluster's backup stayed in a restored voter

Found by a model-run test of the operator's tools.

**How it showed.** Restore another cluster's backup to a voter with `--control`, and then the right one. Both runs exited 0. The audit had the other cluster's entries, and `keys/` its live key.

**Cause.** A directory names its cluster only once the node has started, and a restore only adds keys and chains.

**Fix.** A restore first notes the backup's cluster in `control.restoring`. One of another cluster then tells the operator to erase the directory. Naming the cluster in the superblock was rejected, since a voter with such a superblock waits for another voter's word as it starts.

The first fix compared with the staged state, which is written last, and so missed a restore that was cut short.

**Cost.** One more small file, until the node has started.

**Test.** `test_a_restore_does_not_add_to_that_of_another_cluster`. It was seen to fail without the fix and to pass with it.
