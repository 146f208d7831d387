# A drain from zones of 3, 2 and 1 nodes to 3, 1 and 1 is refused

Found by a model-run test of drains. The refusal is right, and its reason was not.

Before the drain, a range outlasts both the loss of a zone and two failed nodes. In zones of 3, 1 and 1 it can have only one of those, and [keeps three voters](../../docs/deployment.md#three-zones). An eviction must accept that, but a planned change can wait for a new node.

The blocker said only that one zone would hold more of the same data. It now names this cause too.

**Test.** `a_drain_that_would_leave_zones_of_3_1_and_1_is_refused`.
