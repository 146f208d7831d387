# A returned node's deputy kept a dead node from being rebuilt

**Found by** a model-run test of the promises.

**How it showed.** Two nodes went down in a job, and one returned after it had got deputies. On seven nodes under 3+3 the job never ended, and the advice was to delete objects. On nine nodes in three zones, 15 of 45 groups stayed a shard short, and `status` was clean.

**Cause.** Three waits formed a ring. The deputy stayed until its member had compared its groups. After a restart, that needs the dead witness. The dead witness's seat needed the deputy's node, since no node may hold two seats. Besides, six places each worked out which node can take a seat, and three forgot the deputies. So the planner waited for a node that could not come, and the report saw nothing wrong.

**Fix.** A deputy whose member works is released if its node could take a lost seat of the group. It hands its copies over as a former member does, so none goes before it is safe. `planner/takers.rs` gives a seat's takers, and what hinders each. The planner and the report both call it.

| Option | Verdict |
|---|---|
| Let a restarted node compare without the dead witness | It breaks rule 11 |
| Only count nodes that have a place | The seat goes to a crowded zone on nine nodes, and nowhere on seven |
| Release only if no other node can take the seat | A node that has a place but no room would close the ring again |
| **Release whenever a lost seat could use the node** | Chosen |

**Cost.** A slow node loses its relief in groups that have a lost member. Under copies and 3+3 it could not drop copies there anyway.

**Test.** The outages of control's model. They used to add four fresh nodes, and their stores always said that they had compared. Now only as many nodes join as there are seats, comparisons follow the real rule, and a dead node may return, at times with a damaged copy. A run that is a node short must have a problem in `status`.

Without the release, 45 of its 420 runs were stuck. It then found two more rings in the first fix:

- A member that had come back to refill kept its deputy, since only a witness's was released. The refill waited for the dead node.
- Of two lost members, the planner tried only the first, though the only free node was the other's deputy. It now begins with one that has a taker.
