# An eviction waited for a full node, and a job with it

Found by a model-run test of the fixes to jobs and placement. The [fix to drains](drain-crowds-zone.md) brought it in, and no release has it.

**How it showed.** In a zone of two nodes, one was full and the operator evicted the other. It kept all its groups, a leaked key was never destroyed, and the job said that the node was sweeping.

**Cause.** The planner lets a working copy wait for a node that keeps the zones apart, and took a barred node for a working one. But that gets no keys, so it cannot sweep.

**Fix.** A barred node's groups and votes leave as those of a dead node do. A job that waits for one shows the eviction's blockers.

**Cost.** Two copies may share a zone, or a range may be short of a voter, until the full node has room.

**Test.** `a_barred_node_waits_for_no_full_one` and `a_job_names_what_the_eviction_of_a_barred_node_waits_for` failed without the fix and pass with it. The finder's script holds.
