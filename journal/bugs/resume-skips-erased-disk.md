# Resuming an evicted node left one of its disks out

Found once by a model-run test of the promises.

**Cause.** An order for a running node skips a disk that was sent away and is down, as that may have failed. But an evicted disk that has erased everything gets no sealing key, and so is down too.

**Fix.** Such a disk is resumed with its node, if the node's first disk was sent away as well.

**Test.** `an_evicted_node_is_resumed_with_the_disk_that_is_down_for_want_of_its_sealing_key` failed before the change. The race was not run again on processes.
