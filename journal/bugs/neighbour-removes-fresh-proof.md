# A neighbour removes the restart proof of a node that has just crashed

**Found by** a model's reading of the code, and then a run.

**How it showed.** Nodes shared a folder for proofs, and could not see each other's data. One was idle for twenty minutes and crashed, and a neighbour's start removed its proof. Beside a second node that was down, reads got no answer.

**Cause.** `remove_orphans` calls `time_unchanged` before it tries the lock. So the ten minutes run while the idle node is alive.

**Fix.** It tries the lock first, and a node that claims its proof deletes the note of when it was seen.

**Cost.** An orphan's proof may stay for one more start.

**Test.** `test_a_neighbours_start_leaves_the_proof_of_a_node_that_has_just_crashed` was the expected failure.
