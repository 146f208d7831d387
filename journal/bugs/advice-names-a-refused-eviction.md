# Advice names a refused eviction

A model-run test of the advice found it. That test gives control each order that a problem or blocker names, in about 4,800 random states.

**How it showed.** Seven kinds of problem and blocker said to run `keyfall node evict NAME` where control refuses that. The plainest case is a dead storage node in a cluster of three. Others were a limping node that its zone needs, a sick node beside a dead one, and a key voter beside one that is down.

**The cause.** Six places wrote that advice. Only the one for a dead node looked at the departure's gaps, and only at one kind.

**The fix.** `report/removal.rs` words it for all of them, from the gaps by which control judges the order. Where the order would be refused, the advice names the step that must come first.

**What it cost.** One look at the node's groups for each such problem. The advice does not foresee the two refusals that need calls to other nodes: a key voter's audit, and the replicas' own view of other evictions.

**The tests.** `control_accepts_each_order_that_its_advice_names` failed for those seven kinds without the fix. It fails too if one of its 23 pairs of problem and order is no longer reached, or if advice names an order that it does not know.
`rule_3_blockers_name_the_object_and_the_command_that_helps` had demanded the refused order, in a cluster of three. It now demands the step before it.
