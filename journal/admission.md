# Sharing a gateway between tenants

**Problem.** Overload must give `SlowDown` and not unbounded memory, and one of 3,000 tenants must not starve the
rest, while a tenant that is alone should get nearly the whole node.

**Options.** Weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| One semaphore | First come, first served: a greedy tenant's queue is everyone's |
| A fixed share for each tenant | Too small for the large tenant, or no bound at all over 3,000 |
| Rate limits | They need tuning for each machine, and bound neither memory nor slow clients |
| A tenant may hold at most four times what stays free | Chosen. It needs no tuning, and leaves room however many are greedy |

**Two budgets, not one.** A GET learns its size only from the catalog. With one budget it would hold a little while
waiting for more, and under overload all requests could be doing so. Requests and buffer bytes are therefore counted
apart, and whoever holds bytes never waits for either again.

**Slow clients** would otherwise keep their share for ever. An idle timeout is defeated by a byte now and then, so a
client must move 64 KiB per timeout, counting only the time spent waiting for it. That time is also left out of the
latency that paces the sweep, so a slow client cannot slow a job.

**Connections** have no tenant until they send a request. Refusing new ones at the limit would let idle sockets lock
everyone out, so the oldest is closed instead.

**Not covered.** hyper's buffers (192 KiB each way for a connection) and finished XML answers are bounded by the
number of connections only. Requests are counted alike, although a `DeleteObjects` costs the catalog up to a
thousand commands.

## Overload of the CPU

**Problem.** The budgets above bound memory, not waiting. At twice the peak rate 021fbf0 let every request in, and a quiet tenant's p99 was 1.3 to 4.8 s.

A gateway now bounds the requests that are working, and the rest queue by tenant ([the rule](../docs/nodes.md#overload)). Three runs each of `bench/overload`; the two rows ran on different machines.

| Version | Kept at twice the peak | p99 until `SlowDown` | Quiet tenant's p99 | At five times |
|---|---|---|---|---|
| a4aed57: refuse after waiting | 95 / 97 / 69% | 184 to 229 ms | 88 to 160 ms | Errors after about 6 s; quiet tenant 0.3 to 4 s |
| 5299351: refuse on arrival, before parsing, and keep the connection | 78 / 75 / 68% | 117 to 557 ms | 82 to 238 ms | Errors after 5 to 6 s; quiet tenant 4.6 to 5.9 s |

**A wrong guess:** that quick refusals on kept connections would stop the connections from filling at five times. They filled because the gateway never noticed the overload.
It took a growing queue for a failover whenever one request in 32 had worked for over 200 ms, which large objects on busy cores always do. So requests waited out their 2 s, and each held a connection.
An excess under an eighth was never noticed at all: on 150 two-core machines, a tenth was refused and the rest waited 2 s.

Now it counts stalled requests net of those that end, since slow ones end as fast as they stall, and in a failover they pile up. Any refusal keeps the overload in force for a second.
With 200 ms there, a tenth of excess filled the queue too slowly, and the model's waits rose to 696 ms. One machine of eight cores, two of them for the servers, one run each:

| | Kept at 2x | p99 until `SlowDown` | Quiet tenant | Kept at 5x | p99 until `SlowDown` | Quiet tenant | 2 s later |
|---|---|---|---|---|---|---|---|
| 8ae8366 | 90% | 2,359 ms | 836 ms | 98% | 6,291 ms | 4,981 ms | 265 errors |
| fc561e3 | 110% | 197 ms | 184 ms | 87% | 188 ms | 287 ms | Normal |

That made it too quick. On two-core machines, a gateway whose host withheld CPU refused 57 requests, though none had waited much over a second. So arrivals are now held against the best rate of the last seconds, and not the present one.
More load is refused at once, and a slowdown gets the 2 s.

**Fewer requests at work during an overload** should have cut the quiet tenant's wait, which is that number over the rate. With four cores for the servers and three for the load, one run each:

| At work | Kept at 2x | Quiet tenant, reads and writes | Kept at 5x | Quiet tenant |
|---|---|---|---|---|
| **24, and 15 ms of the rate** | 91% | 104, 119 ms | 66% | 475, 500 ms |
| 8, and 15 ms | 70% | 74, 98 ms | 47% | 32 errors |
| 8 | 68% | 35, 68 ms | 26% | 50 errors |
| 4, and 7 ms | 65% | 78, 88 ms; 3 errors | 36% | 77 errors |

It trades one goal for the other at twice the peak, and loses both at five times. A cluster with slow links would also stay overloaded after the load had fallen. So 24 stays.
At five times the servers' cores are full. A refusal costs about a tenth of a served request, mostly in the kernel and in skipping a PUT's body, and each hop of an admitted request queues behind refusals. No function of the profile has over 4%.

One run of the first version reported wrong answers. Two load processes had overlapped on the same objects, each checking against its own writes. With a bucket for each, the second row had none.
