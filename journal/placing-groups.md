# Groups are balanced by cohort

**Problem.** The fullest node sets a job's time, so each tenant's bytes must be even across nodes. Gateways spread writes evenly over
groups, but a group made yesterday holds nothing of what was written last year. Thirty groups on each node can therefore be very uneven.

**Options.** Reasoned through; only the last was built.

| Option | Why not |
|---|---|
| Even out the count of groups | New nodes get the new, empty groups, and old data stays where it was |
| Even out measured bytes | Even in total is not even for each tenant, and control would need sizes by group and tenant |
| Add ten groups with each node | Hundreds of small cohorts, none of which can be spread over all nodes |

**Chosen.** Groups are added only when nodes have fewer than 20 each, and then up to 30. So there are few cohorts, and the groups of one
cohort hold like shares of every tenant. Each cohort is evened out to within one group a node; totals break ties. A move is made only if it
makes the two nodes more even, so planning ends. In the planner's tests, a 30th node takes 29 moves, all of them to itself, and growth
from 5 to 20 nodes and back to 10 leaves every cohort within one.

**Limit,** until [groups could split](splitting-groups.md). The first cohort of a five-node cluster is 150 copies of groups, so past 150 nodes its data cannot be even,
and at 100 nodes some hold twice as much of it as others.

## Eviction asks for two copies, not three

The starting design evicts a node once the catalog "confirms full copies". A write is acknowledged at two copies, and the third may come
only with the next comparison, so under steady writes a survey for three need never pass. The survey asks for two copies on members that
stay, which is what any acknowledged write has. It starts only after every group of the node has three members again.

A node that an operator drained or evicted stays out after erasing its disk until `keyfall node resume`. Otherwise it would
restart, rejoin and be given its groups back.
