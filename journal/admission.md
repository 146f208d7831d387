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
