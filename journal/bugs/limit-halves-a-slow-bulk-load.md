# A gateway's limit halves a bulk load whose writes are slow

**Cause.** The gate lets 24 requests work, and 15 ms of its rate besides. It took any request over 15 ms for a sign of a queue. With writes of 35 ms that is 42 at work, however idle the cluster.

| Option | Why not |
|---|---|
| A larger target | Every full cluster would have a longer queue |
| Go by the least time of late | A cluster that stays full would raise it by one margin after another |
| Time each tenant as a [window](../windows-as-shares.md) does | A tenant that is alone would be stopped for that |
| **Go by the time under the plain limit** | Chosen |

Only the last was built. For the first 400 ms of every eight seconds the plain limit holds. If requests are waiting then, the gate notes what one takes, and afterwards lets in as many as keep that within 1.25 times.
So the limit grows while more at work makes none slower, and a full cluster's queue grows by a quarter and no further. Nothing is added while requests are being refused.

In the model, 100 clients with writes of 35 ms had 1,063 of a possible 2,777 a second, and have over four fifths. The rest goes in growing back after each return to the plain limit.

On three real nodes whose syncs took 12 ms, 200 clients at one gateway had 1,573 PUTs a second against 655, in one run each on a busy machine.

A stall in the 200 ms that are measured lets too many in for up to eight seconds. Windows and control's limit still hold then.

Tests: `a_bulk_load_whose_writes_are_slow_by_themselves_nearly_gets_what_its_clients_can_send`, and `a_full_cluster_is_not_taken_for_a_slow_one` for the cost.
