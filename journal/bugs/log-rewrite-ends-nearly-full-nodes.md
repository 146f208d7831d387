# Rewriting the Raft log ended nodes whose disks were nearly full

Script: `t6ranges-log_rewrite_ends_nearly_full_nodes.py`. Found by a model-run test of the fixes for full disks. The last release has it too.

**How it showed.** Eight tenants overwrote objects on disks of 256 MiB with 20 MiB free, which is more than the headroom. In each of three runs two of the three nodes ended.
In two runs they kept restarting, and no read was served. No loss was seen.

**Cause.** Once the log's file is mostly dead, `compact`, in Raft's `wal/mod.rs`, copied every live log to a new file without asking whether that fitted. The old file goes only afterwards, and a start takes the copy up again.
A range's replicas write the same log, so they come due together.

**Fix.** Before each step, what is left to copy must fit in three quarters of the free space. Otherwise the copy waits, and each tick tries it again. That holds too for a copy that a start takes up, and for those that mend rot or seal the log.
Waiting alone would let the file grow until the disk is full. So meanwhile each group's log is limited to an equal share of the room, and is purged as usual: only of what its machine has made durable.

**Cost.** While a copy waits, a follower that is behind needs a snapshot sooner, even if it is just receiving one.

**Tests.** `a_rewrite_that_does_not_fit_waits_until_the_logs_are_purged`, the three `…waits_for_room_too` beside it, and `test_no_node_ends_when_its_raft_log_is_rewritten_on_a_nearly_full_disk` fail without the fix and pass with it.
Two tests of full disks looked for an error's number, which a failed write of the log does not end with. They now notice that too.
