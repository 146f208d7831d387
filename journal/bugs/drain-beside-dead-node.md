# Drain beside dead node

**This is open.** A model-run test of the core found it, with `core-drain_beside_dead_node_crowds_zones` and `core-drain_beside_dead_node_stops_rebuild_and_jobs`.

**How it shows.** A drain beside a dead node that is not yet evicted is accepted when it should be refused. With four storage nodes, the rebuild and every job then wait until you `node resume`. With more, groups can get two copies in one zone.

**The cause, by reading.** `rebuild_gaps` and `crowds_zones_without` count a dead member as staying, and are asked only at the order.

**A proposed fix.** Judge the order as if unfit members were gone. Nothing was tried yet.

**The test.** `test_a_drain_beside_a_dead_node_crowds_no_zone` and `test_a_drain_beside_a_dead_node_holds_up_no_job` are expected to fail.
