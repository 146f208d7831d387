# A load stays unserved long after a slow spell

**Found by** a model-run test of the limits.

**How it showed.** 25 nodes could take fewer packets than they needed for ten seconds. For 20 s after that, a tenth of the usual load was served. Calls nearly doubled, and half the ranges had no leader.

**Cause.** Several kinds of call grow with delay, and no budget pays for them: each question's first round over the voters, pings, and judgements of the garbage of failed writes. The voters' queues then pass Raft's timeout.

**Proposed fix.** Let a voter with no leader hold a call. Give pings one budget, and judgements one queue. Refuse requests for a silent range before their chunks are written.

**Tests.** Two in [the crowd](../slow-spell.md) are expected to fail. In `a_hundred_busy_nodes_recover_from_a_slow_spell`, nodes with 0.2 cores serve nothing 20 s after the spell, with 14.5 calls a request against 4.9 before. With 0.22 cores they have nearly recovered by then.
