# Recovery on 492 machines

**Question.** Does a loaded cluster of about 500 machines now come back by itself, after nodes return in a job, after a zone returns, and after a power cut? [The crowd](slow-spell.md) has no chunks, no repair and no real control, and it never showed the trigger that the machines did. The collapse has only shown at this size.

## The run

492 storage machines of one core stood in three zones, beside five key machines of eight. They had the code 3+3, 3,001 tenants and 197,000 objects, and each sent itself 42 requests a second. The build was the default release of 9ccb661a, which has [the changes to calls](slow-spell.md), [to marks](places-for-marks.md) and [to the work after a return](work-after-a-return.md).
Each row is one run, in this order. It took 274 core-hours.

**0.4.0 did not run on this set.** Its figures are from another, which was slower: its median node was 58% busy where this one's was about 50%, and its calm p99 was over twice as high. So the last run but one has half as much load again, which makes these machines busier than those were.

Pairs are reads and writes, in ms. A p99 is the median second's, in the worst five seconds. Only nodes that ran and were not cut off count.

| Case | 0.4.0 | Now: p99 | Failed | Afterwards |
|---|---|---|---|---|
| A young bucket | 0.04% fail | 1,343, 1,507 | None | Under 200 after 35 s |
| A job, with five nodes and control's leader killed for 15 s | Slow until the load ends; 16 to 42% fail in the worst ten seconds | 303, 385 | **None** | From 15 s after the return 129, 156, against 117, 135 before. The job took 40 s |
| At half the load, a zone is cut off for 100 s, and a job begins | None fails | 516, 819 | None | |
| The zone returns | Slow for 30 s; 15% fail in the worst ten | 3,998, 6,029 | **0.4% in the worst ten seconds** | Under 200 after 20 s |
| Other programs take most of each core for 15 s | Not run | 606, 1,049 | 5 requests | As before at once |
| For 20 s, 40 more writes a second at each node | Not run | Endless | 41% refused in the worst five seconds; no other failure | None refused 5 s later |
| The job and the kills, at 63 requests a second | Not run | Endless for 5 s, then about 900, 1,200 | 0.6% in the worst ten seconds | 0.05% went on failing; see below |
| A power cut of all, in that job | Slow until the load ends; 14% of all fail | | 0.1% of all | **21 requests from 30 to 35 s after the start,** and none later |

| Target | Result |
|---|---|
| Calls for each request, 15 s after a fault, at most 1.3 times the calm count | 1.07 after the kills, 1.07 at the higher load, and 1.0 after the surge. **2.1 after the zone's return,** whose comparisons took 45 s. 1.3 from 20 to 30 s after the power cut's start, and 1.0 from 40 s |
| At most a third marked | 164 of 492 at most |

No answer was wrong. Two histories through twelve gateways passed, with 483,990 checked operations. After the power cut 268,582 objects read back, the job ended, its certificate verified, and the audit was intact.

## Beside the floor

The floor ran on every twelfth machine, so it saw few of the starved ones. These are p99 over the whole span.

| Span | Keyfall | The floor |
|---|---|---|
| Before the job and the kills | 117, 135 | 25, 36 |
| The 20 s from the job's start | 221, 258 | 34, 45 |
| From 15 s after the return | 129, 156 | 34, 42 |
| At the higher load: before the job | 369, 516 | 46, 68 |
| At the higher load: from 15 s after the return | 885, 1,180 | 68, 86 |

## The misses

- **The zone's return** [floods the nodes with views and probes](bugs/returning-zone-floods-nodes-with-views.md). Four gateways had 242 of the 259 failures. Half a minute later one more failed 483 requests, while its host took 30 to 60% of its core and the rest was busy.
- **At the higher load, p99 stayed at 2.4 times that before,** where the target is two. The median node was 63% busy and its host took 7% more, against 61% and 4% before, and about 140 nodes stayed marked. One machine had a third of all failures. Its host took a quarter of its core, the rest was busy, and its sweep stood still, so the job did not end under that load.
- **After the power cut,** the cause of the last 21 failures was not traced. The slowest node began to serve 43 s after the start.
