# A node with slow syncs never settled

**Found by** a model's reading of the code, and then a run.

**How it showed.** With every sync delayed by 1.2 s, no node showed as settled in 50 s, though none lost its lease. Deputies stayed, and whatever waited for settled nodes never ended.

**Cause.** While a sync takes over a renewal's period, the gateway renews alone, and control cannot see the store's lease lapse. So each such renewal said that the node had not compared its copies.

**Fix.** It says so only if the store's lease may end before the next renewal, or the node's present standing says so.

**Cost.** A node whose sync hangs, and which loses control in the same seconds, can show as settled until its gateway's lease ends. That is up to four seconds later than before.

**Test.** `slow_syncs_alone_keep_no_node_from_settling`.
