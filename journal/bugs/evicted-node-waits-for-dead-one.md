# An evicted node cannot rejoin beside a dead one

**Found by** a model-run test of the core.

**How it showed.** On seven nodes under 4+2, one was evicted, a second died, and the first came back. It never rejoined, the dead one was never rebuilt, and no job ended. `status` advised adding a node.

**Cause.** An evicted node erases a group only once `safe` witnesses have taken its offer, which is all six. It rejoins only once it has erased, and only it could take the dead member's seats.

**Fix.** A node's standing says when a hand-over has failed for half a minute, and `status` shows that with the awaited member's name. If a lost seat has no taker, the planner makes such a node a member again, with its copies. It is then treated as a disk that a job did without. It must start again, which removes the segments under destroyed keys, and certificates get their addendum only after its walk. A node that an operator sent away, or that a thief has, stays out.

**Not chosen.** To let it drop its shards once the members that are up have taken its offer. That needs no format. But its shard may be the dead member's, so the drop would take a chunk from six shards to five, or to four beside two dead members.

**Cost.** Half a minute and one restart. It needs format 8.

**Tests.** `test_an_evicted_node_rejoins_beside_a_dead_one`, `an_evicted_node_rejoins_with_its_shards_if_only_it_can_take_a_dead_ones_seats` and `rule_4_a_node_that_rejoins_with_its_copies_starts_again_and_walks_before_its_disk_counts_as_erased`. The first had an operator evict the node, which then never rejoins by itself, so it now waits for `evict_after`. Control's model had excused the wait, since it counted no evicted node among those that run.
