# A load stays unserved long after a slow spell

**Found by** a model-run test of the limits.

**How it showed.** 25 nodes could take fewer packets than they needed for ten seconds. For 20 s after that, a tenth of the usual load was served. Calls nearly doubled, and half the ranges had no leader.

**Cause.** Several kinds of call grow with delay, and no budget pays for them: each question's first round over the voters, pings, and judgements of the garbage of failed writes. The voters' queues then pass Raft's timeout.

**Proposed fix.** Let a voter with no leader hold a call. Give pings one budget, and judgements one queue. Refuse requests for a silent range before their chunks are written.

**Test.** None. It shows only within a narrow margin between the load and what the machines can take.
