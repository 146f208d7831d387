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

A gateway now bounds the requests that are working, and the rest queue by tenant ([the rule](../docs/scaling.md#overload)). Three runs each of `bench/overload`; the two rows ran on different machines.

| Version | Kept at twice the peak | p99 until `SlowDown` | Quiet tenant's p99 | At five times |
|---|---|---|---|---|
| a4aed57: refuse after waiting | 95 / 97 / 69% | 184 to 229 ms | 88 to 160 ms | Errors after about 6 s; quiet tenant 0.3 to 4 s |
| 5299351: refuse on arrival, before parsing, and keep the connection | 78 / 75 / 68% | 117 to 557 ms | 82 to 238 ms | Errors after 5 to 6 s; quiet tenant 4.6 to 5.9 s |

**A wrong guess:** that quick refusals on kept connections would stop the connections from filling at five times. Most errors are still failures to connect, and the quiet tenant waits with everyone else. Whether the gateway or the load tool runs out first was not found.
The three changes were not measured apart. Connections have no tenant, so fairness would have to start at the accept queue. That is not built.

One run of the first version reported wrong answers. Two load processes had overlapped on the same objects, each checking against its own writes. With a bucket for each, the second row had none.
