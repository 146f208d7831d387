# A crash during a registration stops ranges beside a dead node

A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** In the simulation, one of three storage nodes is dead. Another is killed while control's answer to its registration is on its way. After its next start, no object can be read. Two earlier tries on processes did not show it.

**Cause.** The start that it never heard of leaves [the same gap as a copy](../restart-proof.md#copies), so its restart proof is void.

**Fix.** A node notes its nonce in the proof's memory before it registers, and removes the note once it has passed the answer on to its proofs. A process that finds a note first sends that registration again, as following a start that cannot exist.
Control repeats its answer if that nonce is its latest start's, and otherwise refuses. So the question makes no start, which was the objection to [repeating the registration](killed-start-voids-audit-proof.md), and the earlier release answers it too.

**Cost.** A small file in memory at each start, and one more call after such a crash.

**Test.** `a_crash_during_a_registration_beside_a_dead_node_stops_no_range` was expected to fail, and passes.
