# Keeping a noisy tenant from slowing the others

Curbs have since given way to [turns by cost](turns-by-cost.md).

## The problem

In `large-noisy_tenant`, one tenant keeps 512 PUTs under way on 12 nodes that share four cores. A quiet tenant's p99 went from 10 to 104 ms. Tenants took turns only at the gateway,
and each gateway lets 24 requests work beyond what its rate allows. Twelve such margins are 288 requests in the cluster's own queues, which know no tenants.

## Options

All figures are from the model in `gateway/admission/tests.rs`, in simulated time: 12 gateways before a cluster that serves 5,000 requests a second.
The last column is for a tenant whose requests take 30 ms however few there are. Alone it has 1,337 a second.

| Option | Quiet p99 | Noisy rate | Slow tenant's rate |
|---|---|---|---|
| Before | 72 ms | 4,910 | 1,333 |
| A surging tenant's margin falls to 2 | 19 ms | 4,909 | 109 |
| It keeps what ⅔ of its best rate needs | 24 ms | 4,909 | 683 |
| The same with ¾ | 34 ms | 4,909 | 810 |
| **Its margin halves, and then falls with its latency** | 19 ms | 4,909 | 674 |

Fair queues between nodes were not built. Most of the wait is for cores, in the kernel's and the runtime's queues, and commits of many tenants share one batch.
A small margin for everybody was not built either: a cluster whose mean latency passed about 30 ms would refuse the reference load.

## What failed

- **The share of the best rate passed the model and did nothing on real nodes.** The quiet tenant's median was 107 ms, against 121 without. Probably the best 200 ms lie far above the mean on a restless machine. The curb now goes by latency.
- **The model pinned each client to a gateway.** Behind a load balancer, clients pile up at the strictest gateway, which took that for a load that cannot wait and let go: 68 ms. With one further request for each 16 of backlog it is 20 ms.
- A curb's own backlog looked like an overload, and a new steady load was refused. In a curb's first second that no longer counts.
- Timing the requests afresh every 30 s put the quiet p99 at 53 ms, since each time lets the queues fill for 200 ms. It is done each minute.

## On real nodes

`large-noisy_tenant` does **not** hold in the only runs that were made: debug builds, on a machine of 32 cores with a load average of about 70. The two builds also differ in other changes.

| One run each | Quiet reads' median | Quiet p99 | Noisy PUTs a second | Refused |
|---|---|---|---|---|
| Without the curb | 107 ms | 442 ms | 2,160 | 244 |
| With it | 47 ms | 344 ms | 1,935 | 617 |

It has yet to be run with a release build on idle cores.

## Costs

A surge beside other tenants loses up to half its rate if the cluster was not what slowed it. A steady load that meets a slow spell in its first seconds is taken for a surge: in the model its p99 was about 400 ms, nothing was refused,
and it was back to normal within 20 s. A tenant with under 24 requests at each gateway is never curbed.

## Two findings from large runs

- **One gateway held requests for over a second.** At 250 requests a second, a margin of 24 is too small once they take over 110 ms, though the load has not grown. The margin now grows with the usual load, up to 64.
  With five seconds at 150 ms, the longest request takes 151 ms. `a_slow_spell_holds_none_of_the_usual_load_back` failed with a fixed 24. That this was the real gateway's trouble is only inferred.
- **A request stops counting after 200 ms,** so a gateway with 38 a second never closes. That was left. The gate knows no ranges, so counting on would let one range's failover stop all requests.

## Rates

| Option | Why not |
|---|---|
| A rate for each gateway | It would mean something else with each node that is added |
| An even share for each gateway | A client that uses one node of 150 would get a 150th |
| Ask one node for each request | A further round trip, and a hot node |
| Report use afterwards, and stop while in debt | 150 gateways that let their queues go at once can use a minute's worth |
| Shares from control, in renewals | More work for its leader, which is the limit at 1,000 nodes |

So each gateway meters a share, and twice a second claims its next one from a gateway that the tenant's id picks. In the model, one, five or fifty gateways together take within a tenth of the limit, and an uneven load at 84% of it never waits.
`rates_hold_across_gateways_and_within_one_body` checks real nodes.

**On idle cores the script still fails.** With a release build of c0a8897b, the quiet p99 was 115 and 94 ms in two runs, though a usual second had about 50. `large-zones_10_ms_apart` held on that build, with 34 and 45 ms.

## Why the model and the script differed

| The model | Real nodes |
|---|---|
| Every request takes as long, so the p99 is the mean | With 24 to 512 PUTs under way, the p99 was 2.6 to 2.9 times the median. A mean of 20 ms, which the curb aimed at, is then a p99 over 50 |
| It ran for 50 s, so a slow half second at the start fell outside the p99 | The script runs for 25 s. The curb waited 200 ms, and then only halved the margin at each step |

Now one slow request of a surge stops the tenant until its queue has drained. Its margin starts at two, and its target is 5 ms in place of 15. Both come back as far as its requests stay slow without a queue.
`a_surge_slows_others_only_until_its_first_requests_have_drained` had 22 slow requests with the old curb, where it allows 11.

Release builds ran alternately on six cores of a busy machine, at a raised priority. The two builds also differ in other changes.

| Curb | Quiet p99, ms | Noisy PUTs a second |
|---|---|---|
| Old | 111, 86, 80 | 2,122, 1,907, 2,215 |
| New | 47, 38, 40 | 1,630, 1,696, 1,653 |

So the noisy tenant loses a fifth of its rate, probably since its batches are smaller. Nothing was refused. The earlier start and the lower target were not measured apart.

**Without that priority the script fails:** 303 ms with the new curb and 459 with the old, at a load average over 100. The new one took eleven seconds to bring the queue down.
The likely cause is that requests which are slow for other programs' sake get their margin back.

These failed in the model:

- A margin of 55% of what Little's law gives for the first queue. A slow tenant kept 358 of its 1,337 requests a second.
- Letting a curb's backlog count as an overload after its first second. A curb from the start hides the gateway's best rate, so steady loads were refused.
- Timing 8 or 16 requests before any margin comes back, and remembering the first queue for a minute. A new steady load's p99 was 503 ms, where its test allows 500.

## Since the drain lets nothing in

[That change](bugs/curb-keeps-a-steady-load-queueing.md#the-second-fix) was run with `large-noisy_tenant`, alternately with the build before it. Other programs shared the nodes' cores, so the runs vary widely. Nothing was refused.

| Builds | Load average | Before: quiet p99, and noisy PUTs a second | After |
|---|---|---|---|
| Debug | 594, 886 | 950 ms, 739 | 246 ms, 860 |
| Release | 67, 89 | 1,278 ms, 790 | 303 ms, 1,049 |
| Release | 123, 128 | 1,311 ms, 970 | 1,475 ms, 848 |
| Release | 128 | 426 ms, 1,149 | Cut short |
| Release | 70, 66 | 59 ms, 1,547 | 94 ms, 996 |
| Release | 54, 58 | 129 ms, 2,196 | **45 ms,** 1,690 |

Only the last run holds. These runs show neither a gain nor a loss for sure, and the script has yet to run on idle cores. In the runs near or over a second, the curb evidently did not take hold.
