# A curb keeps a steady load queueing

**How it showed.** [On 150 machines](../hundred-and-fifty-machines.md) with no job, p99 was 135 to 300 ms for the first 20 to 50 s of a load. The worst gateways were on calm machines, and their time was all in admission.
One starved gateway served 100 of its 280 requests a second and refused the rest, for a whole job.

**Cause.** A new load with cold caches, or the arrivals after a stall, looks like a surge. Once requests were quick again, the [curb](../noisy-tenants.md) allowed about three at once, which is just what 280 a second need.
So the backlog neither grew enough to lift the curb, nor cleared. And the curb ended only after a second in which nobody had waited, so a gateway that kept its queue short by refusing never ended it.

**Fix.** A curb allows eight requests until they have been quick for a second, which clears such a backlog. It ends after a second without a crowd.

That was not enough on machines: one gateway had too long a backlog to clear in a second, and kept it for over a minute. A gateway cannot tell that from a surge, but control can, since a surge that slows a large cluster crowds many gateways.
So from 25 storage nodes, nobody is curbed unless a quarter of the gateways are crowded. The queues were then gone. A real surge in such a cluster is curbed a second or two later, which was not measured.

| Tried in the model | Result |
|---|---|
| Lower the margin by one each tick, from 13 | This ran on the second set of machines. But a surge then slows 26 of the others' requests, where its test allows 11 |
| Hold the margin for a second, then lower it | Behind a load balancer, the quiet p99 was 51 to 62 ms |
| A grace of 9 or 10, of twice the margin, or of three times what arrivals need | The quiet tenant's median was 12 to 74 ms, or its p99 over 50 |
| **A grace of 8** | The quiet p99 is 19 to 20 ms |

**Test.** `a_curb_leaves_no_standing_queue_before_a_load_whose_times_vary` had queues of 221 ms to 1 s in four of its 32 runs before the fix. The earlier tests sent requests of equal length at even times, and missed it.

**Still open** in smaller clusters. With requests of 30 ms on average, one of six runs of that model still kept a queue of 272 ms. The test goes up to 20 ms.
