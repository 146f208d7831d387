# Drain beside dead node

A model-run test of the core found it, with `core-drain_beside_dead_node_crowds_zones` and `core-drain_beside_dead_node_stops_rebuild_and_jobs`.

**How it showed.** A drain beside a dead node that was not yet evicted was accepted. With four storage nodes, the rebuild and every job then waited for `node resume`. With more, groups got two copies in one zone.

**The cause.** `rebuild_gaps` and `crowds_zones_without` counted a dead member as staying.

**The fix.** From format 6, `drain_gaps` judges the drain of a working node as if the members that are down or sick were gone. The refusal names them.

**What stays.** An eviction is judged as before, since it takes a suspect node's keys away and cannot wait. A node that dies during a drain has the same effect as one that dies just after it.

**The cost.** A drain that needs a node is also refused while that node restarts.

**The tests.** `test_a_drain_beside_a_dead_node_crowds_no_zone`, `test_a_drain_beside_a_dead_node_holds_up_no_job`, `a_drain_is_refused_if_it_needs_a_node_that_is_down_or_sick` and `a_drain_counts_on_no_dead_node_but_a_disk_may_leave_for_its_neighbour`.
`a_drain_waits_for_the_node_that_keeps_the_zones_apart_and_names_it` gave the very order that is now refused. Its node now dies just after the order, and its checks are the same.
