# `node resume` skipped a sound disk, and two pieces of advice did not work

A model-run test of disks found all three.

**A disk that was evicted alone stayed out after `node resume` of its node,** if the node had restarted. An erased disk gets no sealing key, so it was down, and passed for a failed one.
The exception for that held only if disk 0 was out too. From format 6 it holds for any such disk, which is safe because the disk rejoins only as it starts.
Test: `a_disk_that_was_evicted_alone_and_lacks_its_sealing_key_is_resumed_with_its_node`.

**`kms-missing` advised `leave = true`, but a `[kms]` table with only that stopped the node.** The two programs are now needed only without it.
Test: `test_only_a_start_and_a_rotation_use_the_hsm_and_a_node_can_leave_it`.

**`status` advised evicting disk 0 of one of three nodes,** which control refuses. That had just been mended with the other advice on evictions.
