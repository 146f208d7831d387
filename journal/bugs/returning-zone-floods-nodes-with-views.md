# A zone that returns floods every node with views

**Found by** [a run on 492 machines](../recovery-on-machines.md).

**How it showed.** A zone of 164 nodes came back after 100 s. For ten seconds p99 was 3 to 6 s in the other zones, and 0.4% of their requests failed.

**Cause.** Each of their nodes fetched 24 and then 51 views a second, beside its usual 125 calls. It also sent 49 probes a second, to learn that the zone answers again. Each node that comes up, reports a trouble or gets a mark makes a view of its own. The samples do not say how many views each of those made.

**Proposed fix.** Let control publish the changes of many nodes in one view. Slower polls would not help, since a write carries its view's revision, and its receiver must then fetch that view first.

**Expected failure.** `nodes_that_return_together_share_their_views`.
