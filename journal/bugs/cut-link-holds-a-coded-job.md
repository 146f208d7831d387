# Under 4+2, one cut link held a job

**How it showed.** Four of 150 fresh seeds of the simulation with 4+2 did not end their last job. In each, one node could not reach two others. The same number of seeds with 3+3 passed, as did 600 with copies.

**Cause of three.** A survey under 4+2 needs all six seats, and a range's leader asked each by itself. A node that only two others cannot reach is not sick, so it is neither evicted nor given a deputy.

**Fix.** The leader asks a silent witness through up to three other nodes (`catalog/leader/detours.rs`). The witness makes the same checks, and the same seats must confirm. No node that is being evicted carries such a call, so the proof rests only on nodes that could have led the range. A change of leader would not have done: with two cut links, perhaps no voter reaches all nodes.

**Cause of the fourth.** The cut-off node was the deputy of a dead member, and reached three of the five others, where a shard needs four. Each fetch waited 30 s for a silent one. The group's move went to the deputy, was aborted after a minute, and went to it again.

**Fix.** The planner replaces a deputy that reaches too few sources, and prefers deputies and targets that reach all. Repair asks silent peers last, and never for further shards. With no other node to take the seat, the job still waits for the link.

**Tests.** `under_4_plus_2_a_job_ends_beside_a_cut_link` and `a_deputy_that_reaches_too_few_sources_is_replaced`.
