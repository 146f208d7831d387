# A drain put two copies in one zone

External script: `store-drain_crowds_zone`. Found by a model-run test of the store.

**How it showed.** One node of a zone was stopped and the other drained. Half of all groups ended with two copies in one zone.

**Cause.** The order's check counted every staying node as room. The planner counted only those that were ready, and otherwise took any node.

**Fix.** A copy or a voter that still works where it is waits for a staying node that keeps the zones apart, and the blocker names that node. So does a slow refill. The copies of a node that is down or sick still go wherever there is room.

**Cost.** Such a drain lasts until the awaited node is back, has room, or is evicted. The eviction of a working node did too, [at first](evicted-node-waits-for-full-zone.md).

**Test.** `a_drain_waits_for_the_node_that_keeps_the_zones_apart_and_names_it` and `a_draining_voter_is_not_replaced_by_a_third_in_one_zone` failed without the fix and pass with it. The script holds.
