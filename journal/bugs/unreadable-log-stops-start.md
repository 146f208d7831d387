# One unreadable block of a Raft log keeps its node from starting

**Found by** a model-run test of the core.

**How it showed.** Each start exited with "Input/output error", and named no file. Wrong bytes in the same block cost only a refill. It also follows a passing fault: on Linux 7.3, ext4 gives that error for a block whose first write failed, until it is mounted anew. So a thin pool that was exhausted for seconds kept most nodes down.

**Cause.** `read_frames` reads the whole file at once, and passes a failed read on as an error, not as damage.

**Proposed fix.** Read block by block after a failure. Drop an unreadable last frame as a torn one, and treat any other that stays unreadable as damage.

**Test.** `test_a_node_starts_with_a_bad_block_in_its_raft_log` is expected to fail.
