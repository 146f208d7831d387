# A rate of bytes lets one tenant take every connection

**Found by** a model-run test of the limits.

**How it showed.** A tenant with 1 MB/s sent 300 GETs a second for 20 kB. None got `SlowDown`. After 15 s its answers held all 4,096 connections of the gateway, and another tenant's new ones got no answer.

**Cause.** `Rates::admit` goes by the debt that has been charged. Bodies are charged a piece at a time, so that stays near 1.5 s however many wait. They count against no limit of the tenant.

**Fix.** There are two parts.
- A round is shared among 32 bodies at most, unless each still gets 64 KiB. With more, the round takes longer, so the debt shows how many wait, and the old refusal works. It is checked again before an answer begins, since a burst is admitted before any of it is charged. A request that moves no bytes is no longer refused for that rate.
- A connection counts against its tenant from the signature to the end of the answer, in the same kind of budget as requests and buffers. That covers every reason for which an answer is slow. The first try still let stalled uploads take the gateway: the body of a refused one was skipped behind the answer, and counted against nobody. It now keeps the tenant's place, or its connection is closed.

**Not taken.** Charging a whole body at admission. One large download would then refuse all of its tenant's other requests.

**Cost.** A tenant that is above its rate has about 128 large transfers at once at a gateway, or 30 for each MB/s if that is more. Each request takes one more lock, twice.

**Left.** A closing connection lingers for a second, so that its client gets the answer. At the default limit, over 800 refused uploads a second on new connections can still keep others waiting to be accepted.

**Test.** `test_a_crowd_leaves_the_gateway_to_others` tries seven kinds of crowd, and five took the gateway before these fixes and [that of lost objects](readers-of-lost-chunk-take-turns.md). Also `test_a_tenant_that_asks_far_more_than_its_rate_is_told_to_slow_down` and `bodies_that_outrun_the_rate_are_refused_and_do_not_pile_up`.
