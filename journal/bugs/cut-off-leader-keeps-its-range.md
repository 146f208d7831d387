# A node that was cut from the key nodes went on leading a range

External scripts: `repro/open/leads-node_without_lease_holds_up_jobs` and `repro/open/leads-evicted_cut_off_leader_stops_its_ranges`. Found by a model-run test of earlier leads.

**How it showed.** The node still reached the other storage nodes, and led a range that nobody wrote to. It answered no survey, so its eviction and every job waited. After `node evict`, the range's writes got 503 too.

**Cause.** Only the leader itself gave up the lead: when a write found it without a lease, or when it heard that it was barred. This one got no view, and after its eviction no write either.

**Fix.** Raft asks its owner which nodes are fit to lead. After a second, a fit follower of an unfit leader asks for pre-votes, and voters that see it so too grant them. It goes on following meanwhile, so a range with no fit candidate keeps its leader.
A node without a lease also hands over by itself. Its view is stale, so the successor says whether it is fit.

**Cost.** Each follower looks at the view once a tick. After an outage of control, a leader whose lease comes over a second later than its followers' is replaced.

**Tests.** `catalog/tests/ranges/unfit_leaders.rs`.
The second script needs the node to lead still once it is shown as down, which the fix now often prevents, so one run was not set up. A copy that checks this just after the cut fails on b3f03b15, and holds now.
