# Rewriting the Raft log ends nodes whose disks are nearly full

Open. Script: `t6ranges-log_rewrite_ends_nearly_full_nodes.py`. Found by a model-run test of the fixes for full disks. The last release has it too.

**How it showed.** Eight tenants overwrote objects on disks of 256 MiB with 20 MiB free, which is more than the headroom. In each of three runs two of the three nodes ended.
In two runs they kept restarting, and no read was served. No loss was seen. Whether they return once space is freed was not tried.

**Cause.** Once the log's file is mostly dead, `compact`, in Raft's `wal/mod.rs`, copies every live log to a new file without asking whether that fits. The old file goes only afterwards, and a start takes the copy up again.
A range's replicas write the same log, so they come due together. By the code, the live logs have about 64 MiB at most. So it takes a disk under about 1.4 GiB, or one that another program has filled past its headroom.

**Test.** `test_no_node_ends_when_its_raft_log_is_rewritten_on_a_nearly_full_disk` is expected to fail. An idle range holds more live log than is free, while a busy one makes the file come due.
