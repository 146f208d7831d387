# A flood of small writes passed for the usual load

This rule has since been replaced. [Windows as shares](windows-as-shares.md) has the trace that is missing below.

**Problem.** With [turns by cost](turns-by-cost.md) in place of curbs, a quiet tenant fared worse beside 512 small PUTs on twelve nodes and four cores. Its median read took 60 ms, as it had in the one run of three in which curbs did not engage.

**Cause.** A window narrowed only once a tenant's demand passed 24 plus a usual second's work. The flood had 42 requests at each gateway. Its tenant had just loaded its data, and the flood's own answers counted as usual too. So the window stayed open for good.

| Option | Why not |
|---|---|
| Learn the usual rate only while there is no backlog | The mark would then fall for a large tenant in a long slow spell, and its ordinary load would be held back |
| Narrow at the first sign of unusual arrivals, as curbs did | What arrives after a gateway's own stall looks the same. Control no longer spares large clusters that |
| **Narrow also once unusual arrivals have crowded the gateway for 300 ms** | Chosen. A stall's burst shows for 200 |

Only the last was built. In the model, the quiet p99 was 72 ms without it, and is under 20.

**It is only half a cure.** These are release builds on one machine, with three runs at once on separate cores. The first row is from another machine.

| Build | Quiet p99, ms | Quiet median read, ms | The flood's PUTs a second |
|---|---|---|---|
| Windows | 209, 246, 287 | 57, 60, 68 | 2,933, 2,929, 2,553 |
| With the rule for surges | 127, 84, 254 | 29, 22, 42 | 1,745, 1,581, 2,467 |
| Curbs (ba972fe2) | 58, 46, 47 | 15, 14, 14 | 1,409, 1,529, 1,589 |

The rest was not traced. One suspect is that a gateway times its turns while the others are still draining, and so takes a queue for the unqueued time. Another is the 300 ms themselves, which are over a hundredth of such a run.
