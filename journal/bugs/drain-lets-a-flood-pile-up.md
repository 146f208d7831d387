# A curb's drain lets a flood pile up

**How it showed.** `bench/overload` was [far worse than its old figures](../figures-of-0.2.md), and `bench/skew steady` once failed 0.3% of its requests. Neither had been run by turns with 8b37ca8. Only the first was a regression.

**Cause.** Since 409c8909, a [drain](curb-keeps-a-steady-load-queueing.md#the-second-fix) lets nothing in for 300 ms, and the gate ignores its backlog for 200 ms more.
At five times the peak, that is about 3,000 waiting requests at each gateway, each on a new connection. The quiet tenant's worst times were in the flood's first two seconds.
The model's test of overload left out the flood's first second, and so missed it.

**Fix.** A drain whose backlog grows by over 64 requests a tick is postponed for half a second. If the gate refuses the tenant meanwhile, it is excused. If it still surges then, it gets a whole drain.

| Weighed on paper | Why not |
|---|---|
| Let the gate refuse during a drain | The drain hides the gateway's rate, so steady loads would be refused |
| Excuse a flood at once | Clients that wait look the same while they connect, and would go uncurbed for 9 to 19 s |

## Overload

Each pair ran by turns on a fresh machine of 32 cores, without LTO and with 16 codegen units. Each build sent its own load. No answer was wrong, and every error was `SlowDown`. Times are p99, in ms.

| | First pair: 8b37ca8 | 1ac928bc, before the fix | Second pair: 8b37ca8 | With the fix |
|---|---|---|---|---|
| Peak: reads a second | 3384 / 3132 / 3063 | 2952 / 3043 / 2982 | 3168 / 3473 / 3048 | 2953 / 2888 / 2955 |
| Their time | 46 / 53 / 57 | 88 / 92 / 96 | 55 / 46 / 54 | 96 / 84 / 86 |
| Twice: reads a second | 2923 / 3080 / 2768 | 2471 / 2801 / 2700 | 3091 / 2451 / 2946 | 2525 / 2669 / 2642 |
| Until a read is refused | 168 / 180 / 176 | 516 / 541 / 524 | 197 / 172 / 172 | **786** / 242 / 246 |
| Quiet reads | 80 / 90 / 94 | 98 / 129 / 90 | 76 / 385 / 80 | 129 / 98 / 84 |
| Quiet writes | 104 / 92 / 131 | 180 / 197 / 152 | 117 / 1081 / 94 | 217 / 143 / 147 |
| Five times: reads a second | 1500 / 1917 / 1979 | 1180 / 1308 / 1567 | 1441 / 1575 / 1836 | 1539 / 1587 / 1121 |
| Until a read is refused | 270 / 106 / 121 | 705 / 672 / 672 | 127 / 92 / 127 | 109 / 111 / 143 |
| Quiet reads | 1442 / 152 / 279 | 934 / 508 / 754 | 262 / 156 / 201 | 152 / 205 / 254 |
| Quiet writes | 1147 / 164 / 344 | 1278 / 623 / 803 | 250 / 209 / 213 | 270 / 344 / 524 |
| Quiet requests refused | 0 / 0 / 1 | 1 / 0 / 2 | None | None |

So the fix brings back the refusals' speed and the quiet reads at five times. At twice the peak it gains the quiet tenant nothing, and one run refused later than any before. I guess that a gateway there gave the flood its second drain.
The quiet writes are still slower than in 8b37ca8, and the peak is lower. [Requests cost more CPU](../figures-of-0.2.md#requests-and-jobs) now, but that was not shown to be the cause.

`large-noisy_tenant` held in two runs with the fix and two without, by turns at a load average of 10 to 19.

## Costs, in the model

- 960 clients that connect to three gateways within 70 ms are curbed half a second later. A quiet tenant's requests took about 42 ms meanwhile, where they had taken 6.
- A new steady load no longer has half a second without refusals if it is fast enough to count as a flood. I tried 75 loads of 600 to 3,000 a second at one gateway, whose first requests took 30 or 130 ms.
  The 45 of up to 1,500 a second were unchanged. Of the 30 faster ones, all had a lower p99, 16 had fewer refusals, and **six had 432 to 614 where they had none.** Those six are also refused when their tenant is alone.

**Tests.** `a_flood_is_refused_nearly_as_soon_beside_another_tenant_as_alone` failed before the fix, with 537 ms against 201. It now has 288. `clients_that_connect_as_fast_as_a_flood_are_still_curbed` passes before and after.

## Skewed traffic

| `bench/skew steady`, in the first pair | 8b37ca8 | 1ac928bc |
|---|---|---|
| Reads: p50, ms | 5.5 / 5.5 / 6.8 | 4.1 / 4.4 / 4.9 |
| p99 | 172 / 303 / 172 | 319 / 111 / 43 |
| Writes: p50 | 10.5 / 11.0 / 14.3 | 13.3 / 12.8 / 15.4 |
| p99 | 176 / 303 / 188 | 328 / 121 / 72 |
| CPU a request, us | 522 / 524 / 499 | 552 / 553 / 544 |
| Errors, of 760,000 | 1057 / 1375 / 0 | 1529 / 0 / 0 |
| Waiting for the host in the whole turn, s | 5 / 7 / 41 | 6 / 2 / 23 |

Every error was `TooManyUnderWay`: a thread of the load tool had 2,048 requests unanswered, and did not send the next. The servers failed none.
All fell in or just after a second whose slowest write took 500 ms or more. The cause of those slow spells is unknown, and both builds have them. The first run's 0.3% were probably the same errors, but their kind was not kept.

## A further cost

A model-run review tried ten surges of clients that wait for their answers, and try again 50 ms after a refusal. They connect in eight waves, and run for 11 s in the gate's model. Eight surges were about the same with and without the postponement.
In two, the gate refused the clients while the drain was postponed. That excuses the tenant, whose retries then keep the refusals going. **This is not mended.**

| Surge | Refused: before, after | Served | A quiet tenant's p99, ms |
|---|---|---|---|
| 4,000 clients in 350 ms at three gateways, 2 ms of work | 0, 822,991 | 29,793, 26,565 | 44, 44 |
| 960 clients in 140 ms at one gateway, 5 ms of work | 0, 195,327 | 7,069, 9,956 | 7, 37 |

### What was tried against it

While they connect, such clients are a flood: none has had an answer to wait for. Once refused, they come back, and so remain one. No small change that I tried queues both surges, whatever their retries, and still refuses a flood in time.

- **Resume:** a postponed drain starts again after a tick in which the backlog did not grow, if nobody was refused yet.
- **Grace n:** the gate ignores the backlog for at least the postponement's first n ticks.
- **Pause n:** after a postponement with refusals, the tenant is not refused for n ticks. If its backlog has stopped growing by then, it is drained.

All figures are from the model, with surges that run for 7 s. They count the surges that are still refused after 3 s.
In each pair, the first is for a retry after 50 ms. The second is for a backoff: a random wait of up to 1 s, whose limit doubles with each refusal.
I chose among the options with the review's ten and a grid of 36: 720 to 1,760 clients in 105 to 420 ms, at one or two gateways.
The 60 random ones were drawn afterwards, from 320 to 7,200 clients in 21 to 630 ms, at one to six gateways, with and without a load balancer.

| | Of the ten | Of the grid's 36 | Of 60 random | A flood's longest wait at twice the peak, ms | Its most waiting at five times | The gate's tests |
|---|---|---|---|---|---|---|
| The tenant alone, so never curbed | 3, 3 | 35, 35 | 53, 53 | 201 | 564 | |
| No postponement, as before | 2, 2 | 0, 0 | 4, 4 | 537 | 2,619 | One fails |
| **The postponement, as now** | 4, 4 | 18, 19 | 24, 25 | 288 | 567 | Pass |
| Resume | 4, 4 | 9, 9 | Not run | 288 | 567 | Pass |
| Grace 3 | 3, 3 | 6, 6 | Not run | 292 | 967 | Pass |
| Resume, grace 3 | 3, 3 | 2, 2 | 14, 14 | 292 | 967 | Pass |
| Resume, grace 4 | 3, 3 | 1, 1 | Not run | 337 | 1,168 | One fails |
| Resume, grace 6 | 2, 2 | 1, 1 | Not run | 887 | 1,571 | Two fail |
| Pause 3 | 2, 4 | 2, 19 | Not run | 288 | 627 | Pass |
| Pause 5 | 2, 4 | 2, 19 | 12, 25 | 288 | 1,029 | Pass |
| Resume, grace 3, pause 5 | 2, 3 | 1, 2 | 7, 14 | 292 | 1,029 | Pass |

- A pause seemed to be the fix: both surges end up queued, after 21,542 and 6,304 refusals. But it fits only retries that come sooner than it ends. With a backoff it gains nothing, and every flood piles up a second time.
- Resume with grace 3 queues the 960 clients without a refusal, but not the 4,000. Those need a grace of 6. It mends about half of the random surges that got worse, and lets 70% more of a flood wait. In one surge the quiet p99 rose from 7 to 53 ms.
- With a backoff from 100 ms, the runs stopped at the seventh of the ten, where a quiet request was refused. That happens without the postponement too, and was not looked into.

None was adopted, and the postponement stays. Its cost is wider than the ten showed, but its gain was measured on real nodes, and the gate refuses even more of these surges when their tenant is alone.
So the cause lies in the gate: each refusal prolongs the overload, in which it keeps too short a queue to see that the clients would wait. The long drain only hid that.
