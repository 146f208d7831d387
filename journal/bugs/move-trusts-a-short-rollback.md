# A move counts a disk that went back by a moment as a witness

**Open.** Found by seed 102197 of 94007a00, in the debug profile: "P1: [12, 14] lack" a chunk of group 8.

**How it showed.**

| Time in s | What happened |
|---|---|
| 17.08 | Node 14 stops. Group 8 is on 11, 13 and 14 |
| 17.23 | A PUT is acknowledged |
| 17.26 | The disk of 13 goes back by less than a renewal, so it keeps its incarnation. It then restarts again and again, and never runs for 3 s |
| 24.69 | The group begins to move from 11 to 12, while 11 restarts |
| 25.01 | The move ends as complete, not in doubt, and neither 12 nor 14 has the chunk |

**Cause, inferred from the trace and the code.** The chunk was written to 11 and 13, and 13 forgot it. `judge_fill` takes any two filled members for witnesses of every write, so 13 and 14 were enough.
But a member that has crashed is a witness only once it has compared the group with both others. The trace does not say which PUT had the chunk, and no scenario forces this yet.

**Effect, by reading.** No copy is dropped. The former member keeps the chunk until most members list it, and a survey comes before any eviction or destruction.
But reads of the chunk fail until that member has offered it, and control does not know that the group may lack one. That breaks P6 and rule 10. It needs a short rollback of a write that one member missed, and a move while the third does not answer.

| Option | Cost |
|---|---|
| A source says whether it has compared with both others since an unclean start. If not, and the third gave nothing, the fill ends in doubt | It looks right. But every rebuild after a crash beside a dead node then needs a survey. The restart proof could vouch for `segments/` too, which would spare most of them |
| Such a fill waits for every member that is up | A move off a node that is up and does not answer would never end, after any crash of a peer. It also misses a third member that is down |

`catch_up` has the same gap: it counts this node as one of its two witnesses.
