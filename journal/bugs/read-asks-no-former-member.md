# Read asks no former member

A model-run test of the known limits found it, with `repro/open/limits-read_calls_chunk_lost_after_move`.

**How it showed.** A group moved on without a chunk whose only good copy was on a stopped node. The gateway logged that no node had a good copy. Reads got 503 even after that node was back, until it had handed the chunk over.

**The cause.** `fetch` asked only present members, and believed them after 2 s.

**The fix.** Once all members lack a chunk, or one does and a second has passed, the read asks control for the group's former members, and asks those too. It opens the copy of a barred one on its own node.
A chunk is missing only when all of them have said so. The 2 s begin again with each such answer, since that node may just have handed the chunk over. If one is down, the read ends as unavailable and names it.

This does not depend on the group being in doubt. Copies can also rot after a complete move, and a gateway's view may be behind. Control already kept each node's former groups for evictions, so nothing new is stored.

**What it costs.** A read that the members cannot answer makes a call to control. While control gives no answer, as when the previous release leads it, such a read fails after 20 s instead of 2 s.

**The tests.** `a_chunk_that_a_move_left_behind_is_read_as_soon_as_its_node_is_back`, in the simulation, `replicas/tests/missing.rs` and `test_a_chunk_that_a_move_left_behind_is_not_called_lost`.
The simulation's oracle no longer excuses a read that calls a chunk lost which a former member has.
