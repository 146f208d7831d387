# A bad record keeps a returning node's groups away

**Found by** a model-run test of the core.

**How it showed.** A node was down during a job, so its groups moved early. It returned with damaged records, turned sick, and got no group back. The job waited for its eviction, though every peer had those chunks.

**Cause.** A node neither hands over nor fetches the copies of a group that is due back. So `show_stuck` reports a trouble, and control moves no group to a sick node.

**Proposed fix.** Let it drop the damaged copies of such a group by the rule of `hand_over`. Or give up the returns of a node that is sick.

**Test.** `test_a_job_ends_though_a_node_returns_with_bad_records` is expected to fail.
