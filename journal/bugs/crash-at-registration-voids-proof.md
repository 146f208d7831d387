# A crash during a registration stops ranges beside a dead node

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** In the simulation, one of three storage nodes is dead. Another is killed while control's answer to its registration is on its way. After its next start, no object can be read. Two earlier tries on processes did not show it.

**Cause.** The start that it never heard of leaves [the same gap as a copy](../restart-proof.md#copies), so its restart proof is void.

**Test.** `a_crash_during_a_registration_beside_a_dead_node_stops_no_range` is expected to fail.
