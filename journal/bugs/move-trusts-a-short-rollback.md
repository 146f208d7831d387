# A move counts a disk that went back by a moment as a witness

Found by seed 102197 of 94007a00, in the debug profile: "P1: [12, 14] lack" a chunk of group 8.

**How it showed.**

| Time in s | What happened |
|---|---|
| 17.08 | Node 14 stops. Group 8 is on 11, 13 and 14 |
| 17.23 | A PUT is acknowledged |
| 17.26 | The disk of 13 goes back by less than a renewal, so it keeps its incarnation. It then restarts again and again, and never runs for 3 s |
| 24.69 | The group begins to move from 11 to 12, while 11 restarts |
| 25.01 | The move ends as complete, not in doubt, and neither 12 nor 14 has the chunk |

**Cause, inferred from the trace and the code.** The chunk was written to 11 and 13, and 13 forgot it. `judge_fill` takes any two filled members for witnesses of every write, so 13 and 14 were enough.
But a member that has crashed is a witness only once it has compared the group with both others. The trace does not say which PUT had the chunk, but a scenario that forces these steps fails in the same words.

**Effect, by reading.** No copy is dropped. The former member keeps the chunk until most members list it, and a survey comes before any eviction or destruction.
But reads of the chunk fail until that member has offered it, and control does not know that the group may lack one. That breaks P6 and rule 10. It needs a short rollback of a write that one member missed, and a move while the third does not answer.

| Option | Cost |
|---|---|
| A source says whether it has compared with both others since an unclean start. If not, and the third gave nothing, the fill ends in doubt | It looks right. But every rebuild after a crash beside a dead node then needs a survey. The restart proof could vouch for `segments/` too, which would spare most of them |
| Such a fill waits for every member that is up | A move off a node that is up and does not answer would never end, after any crash of a peer. It also misses a third member that is down |

`catch_up` had the same gap: it counted this node as one of its two witnesses, and so called it settled without the chunk.

**Fix.** The first option. Each start lists the groups that the node has, and takes one off that list once it has compared it with all other witnesses and lacks nothing.
Until then `covers_a_rollback` counts the node only together with all of them, in a fill, and `is_comparison_enough` does so in its own comparisons. In format 4 a source cannot say, so every fill without the third member ends in doubt.

Neither a clean stop nor the restart proof exempts a start. A node can go back, start, and stop cleanly before it has compared, so the list would have to be stored. The proof covers only the Raft log, and `segments/` may be another volume.
The cost is small: the eviction of a dead node needs a survey anyway, and the docs already say to wait until every member is up and settled. But a node that restarts beside a dead one now stays unsettled until that one returns or their groups have moved.

**Tests.** The two scenarios in `short_rollbacks.rs`. With `covers_a_rollback` made to ignore restarts, the first fails with "P1: [..] lack" and the second finds no blocker.
The simulation's check of P1 now also accepts a chunk that a move left behind after a short rollback, and as in the other such cases only if control holds the group in doubt and a disk still has the chunk.

**With shards.** Its own comparisons first asked only for a majority beside itself, which is every peer under copies but four of five under a code. With two disks gone back and a third member down, those four listed too few shards, so the node passed the chunk over as never acknowledged. It then called itself recovered and settled, and did not compare again until `compare_every`. It needs every witness under any code. The test is `rule_11_a_restarted_member_recovers_only_once_it_has_heard_every_witness`.
