# A bad record keeps a returning node's groups away

**Found by** a model-run test of the core.

**How it showed.** A node was down during a job, so its groups moved early. It returned with damaged records, turned sick, and got no group back. The job waited for its eviction, though every peer had those chunks.

**Cause.** A node neither hands over nor fetches the copies of a group that is due back. So `show_stuck` reports a trouble, and control moves no group to a sick node.

**Fix.** A node without a seat drops a damaged copy by `may_drop`, even while it keeps the group's other copies. That holds for a group that is due back, and for one whose offer fails, as under 4+2 beside a dead member. The move back then fetches the chunk.

**Not chosen.** To give up the returns of a sick node. It would still be sick for no fault of its disk, and would copy all its groups again.

**Cost.** One offer and one inspection every few seconds for each such group, while it has damage.

**Test.** `test_a_job_ends_though_a_node_returns_with_bad_records`. The simulation's outages now bring a node back early, with flipped bits.
