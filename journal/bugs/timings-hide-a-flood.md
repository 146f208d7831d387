# Timings that followed one another hid a flood

**How it showed.** Beside five times the peak, `bench/overload` [held a quiet tenant for over 3 s](../windows-as-shares.md#a-second-look). A trial build logged each gateway's state five times a second.
In one run all three gateways refused nothing for the flood's first 1 to 2 s. Meanwhile 800 to 1,460 requests piled up at each, each on its own TLS connection.

**Cause.** A timing wiped the gate's evidence of an overload, which takes 150 ms to gather. Early timings are due every half second, and on a slow cluster they take that long, so there was no gap between them.

**Fix.** A timing that begins with a backlog of over 250 wipes nothing.

| Timings wipe the evidence | The most that waited, in nine cases of the model | The gate's other tests |
|---|---|---|
| Always, as before | 324 to 2,000 | Pass |
| Never | 200 to 252 | Four fail, three by refusing clients that only need a queue |
| In a queue's first 300 ms | 324 to 442 | One fails: a steady load is refused |
| Then, or while up to 300 wait | 324 to 442 | Those of requests pass |
| **If they begin with a backlog of up to 250** | 324 to 442 | Pass |

**A second fault** refused a few of the quiet tenant's requests. It was spared only while none of its own waited, and a narrow window shortens the queue that an overloaded gate allows to nothing. Now 24 may wait.

On real processes, [neither fix shows a clear gain](flood-of-connections.md), since other causes remain. One is that a flood can [pass for a failover](slow-flood-passes-for-a-failover.md).

**Tests.** `timings_that_follow_one_another_do_not_let_a_flood_pile_up`, and `a_quiet_tenant_is_not_refused_for_anothers_flood_though_a_few_of_its_requests_wait`, which had 4 and 5 refusals in two of its nine cases.
