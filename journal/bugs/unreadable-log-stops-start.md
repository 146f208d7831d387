# One unreadable block of a Raft log keeps its node from starting

**Found by** a model-run test of the core.

**How it showed.** Each start exited with "Input/output error", and named no file. Wrong bytes in the same block cost only a refill. It also follows a passing fault: on Linux 7.3, ext4 gives that error for a block whose first write failed, until it is mounted anew. So a thin pool that was exhausted for seconds kept most nodes down.

**Cause.** `read_frames` reads the whole file at once, and passes a failed read on as an error, not as damage.

**Fix.** After a refused read, the file is read block by block, past the cache. A block that fails six times, while another block reads between the tries, counts as wrong bytes. The rules for those then apply: damage before the last frame costs the replicas, and a bad last frame makes the log suspect. If the restart proof ends just before that frame, nobody was told of it, and the log is not suspect.

**Not chosen.** To drop an unreadable end as torn, which the first proposal said. A bad block can hide acknowledged frames, and the node would then vote without them. To take every refusal for damage: reads that fail for a while on all nodes would erase every replica.

**Cost.** Only a start that meets a refusal pays, with 27 reads for each bad block.

**Left.** A log of which no block reads, such as a bad one of a single block, cannot be told from a disk that fails for a while. The start ends and names the file.

**Tests.** `test_a_node_starts_with_a_bad_block_in_its_raft_log` was the expected failure, and now also demands that the cluster settles. `a_bad_block_is_damage_unless_the_proof_ends_before_it` and `reads_that_fail_for_a_while_cost_no_frame`.
