# A curb keeps a steady load queueing

**How it showed.** [On 150 machines](../hundred-and-fifty-machines.md) with no job, p99 was 135 to 300 ms for the first 20 to 50 s of a load. The worst gateways were on calm machines, and their time was all in admission.
One starved gateway served 100 of its 280 requests a second and refused the rest, for a whole job.

**Cause.** A new load with cold caches, or the arrivals after a stall, looks like a surge. Once requests were quick again, the [curb](../noisy-tenants.md) allowed about three at once, which is just what 280 a second need.
So the backlog neither grew enough to lift the curb, nor cleared. And the curb ended only after a second in which nobody had waited, so a gateway that kept its queue short by refusing never ended it.

**First fix.** A curb allows eight requests until they have been quick for a second, which clears such a backlog. It ends after a second without a crowd.

That was not enough on machines: one gateway had too long a backlog to clear in a second, and kept it for over a minute. A gateway cannot tell that from a surge, but control can, since a surge that slows a large cluster crowds many gateways.
So from 25 storage nodes, nobody is curbed unless a quarter of the gateways are crowded. The queues were then gone. A real surge in such a cluster is curbed a second or two later, which was not measured.

| Tried in the model | Result |
|---|---|
| Lower the margin by one each tick, from 13 | This ran on the second set of machines. But a surge then slows 26 of the others' requests, where its test allows 11 |
| Hold the margin for a second, then lower it | Behind a load balancer, the quiet p99 was 51 to 62 ms |
| A grace of 9 or 10, of twice the margin, or of three times what arrivals need | The quiet tenant's median was 12 to 74 ms, or its p99 over 50 |
| **A grace of 8** | The quiet p99 is 19 to 20 ms |

**Test.** `a_curb_leaves_no_standing_queue_before_a_load_whose_times_vary` had queues of 221 ms to 1 s in four of its 32 runs before the fix. The earlier tests sent requests of equal length at even times, and missed it.

## The second fix

Smaller clusters still had the bug, and a wider model showed that it was common. Of 480 new steady loads, of 120 to 600 requests a second that took 5 to 110 ms, 66 still queued after their fourth second, for up to 821 ms.

**Cause.** The grace guessed how many requests a steady load needs at once. Any load that needed over six could stay under the curb, and a stall could bring the curb back.

**Fix.** A curb helps only against clients that wait for their answers, so the drain now tests for that. It lets nothing in. If the requests stop coming, the tenant is curbed. If they keep coming for 300 ms, it is excused for 9 to 19 s.
Excuses end at whole multiples of ten seconds on the wall clock, so all gateways repeat the test together, and then for 500 ms. The grace is gone.

| Tried in the model | Steady loads that still queued | Beside 512 clients behind a load balancer, at 2,300 to 5,000 requests a second |
|---|---|---|
| The grace of eight | 75 of 480 | The quiet p99 was 20 to 60 ms |
| A grace of twice the need, repeated, for as long as the backlog falls | 219 of 720, of the loads of 200 and 280 a second | 75 to 184 ms. One gateway alone can always clear its backlog, by passing the clients on |
| The grace, and a pause of 100 ms in every 1.5 s by the clock | 33 of 480 | 20 to 163 ms, and 6% less for the noisy tenant |
| One drain of 250 ms, and an excuse of 5 s | 26 of 480, which met a second drain | 9 to 26 ms, but another test's surge passed for steady |
| One drain of 350 or 400 ms | 2 and 4 of 480 | A new steady load's p99 reached 500 ms, which its test forbids |
| **One drain of 300 ms, and an excuse of about 10 s** | 2 of 480, where no curb at all leaves 1 | 9 to 26 ms |

On seeds that played no part in that choice, the last row left none of 480, and the grace the 66 above.

**On real nodes.** Three storage nodes took 700 PUTs a second beside a quiet tenant. Syncs took 35 ms for the first second, and then as below. These are debug builds at a raised priority, at a load average of about 800, with one run each.

| Syncs | A usual second's median and p99 from the fifth second, before | After |
|---|---|---|
| 6 ms | 33 and 62 ms | 32 and 58 ms |
| 12 ms | 207 and 352 ms | 60 and 88 ms |
| 18 ms | 1,131 and 1,343 ms | 92 and 132 ms |

The quiet tenant's times were no worse. [Noisy tenants](../noisy-tenants.md#since-the-drain-lets-nothing-in) has the runs beside a surge.

**Costs.**

- A new steady load that is taken for a surge gets nothing in for 300 ms, once.
- A burst of 100 requests that take 30 ms each ends after 338 ms in the model, where it took 192.
- A load that is a tenth too much for the cluster loses 2% of its rate to the repeated drains.
- A tenant that has steady traffic of over about 30 requests a second at a gateway is not curbed there, whatever its other clients do.
- Behind a load balancer that spreads single requests, a surge passes for steady if only some gateways drain, or if the cluster's queue takes over about 150 ms. It is then not curbed until a later drain, or at all.
  In the model, the old curb mostly left two thirds of the queue in those cases, and at times a tenth for its first minute.

**Tests.** `a_curb_leaves_no_standing_queue_before_a_load_whose_times_vary` keeps its 32 runs, and has 40 more with requests of 25 to 50 ms. Six of those failed before the fix, and so did `a_curb_holds_on_a_cluster_whose_queue_takes_long_to_drain`.
