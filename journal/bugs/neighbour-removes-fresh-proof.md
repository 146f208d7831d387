# A neighbour removes the restart proof of a node that has just crashed

**Found by** a model's reading of the code, and then a run.

**How it showed.** Nodes shared a folder for proofs, and could not see each other's data. One was idle for twenty minutes and crashed, and a neighbour's start removed its proof. Beside a second node that was down, reads got no answer.

**Cause.** `remove_orphans` calls `time_unchanged` before it tries the lock. So the ten minutes run while the idle node is alive.

**Proposed fix.** Try the lock first, and delete the file `seen` if the folder is locked or claimed.

**Test.** `test_a_neighbours_start_leaves_the_proof_of_a_node_that_has_just_crashed` is expected to fail.
