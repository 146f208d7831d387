# Rot in the Raft log was found only at a start

External script: `t1core-rot_in_raft_log_is_never_found`.

**Found by** a model-run test of the core under faults.

**How it showed.** One bit flipped in each node's log in turn, and all stayed settled. After one restart no range had a replica left, or control had no leader.

**Cause.** Nothing read the log while a node ran, and a quiet node never replaces its file. At a start, one bad frame drops all of the node's replicas.

**Fix.** The log keeps a checksum of its newest file, and a task reads that file past the page cache. If it differs or does not read, the log moves to a new file, from memory.

**Cost.** One more checksum of each frame, and a read of up to 256 KiB a second, outside the scheduler. A log of 16 MiB takes about a minute for each pass.

**Left.** Control's `state` is still read only at a start, but each checkpoint rewrites it.

**Test.** `rot_in_the_log_of_a_running_node_is_mended_before_a_power_cut_finds_it`, seen to fail without the fix and pass with it. The script held, for storage and for key nodes.
