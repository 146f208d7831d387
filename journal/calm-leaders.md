# Ranges are led by calm nodes

**Problem.** Every commit waits for its range's leader. On 45 rented machines, calm gateways had a write p99 of 129 ms. A bare program beside them needed 74 with no leader, and 153 with a random one.
So control's grades of restless nodes, which were meant to move leaders, hardly helped. With five of twelve nodes stalling 6% of the time, on one machine, write p99 went from 14 to 65 ms.

**Chosen.** Each node measures what the calls to it wait (`net/stalls.rs`). A leader compares its figures with those of its range's other voters, and hands over (`catalog/leader/succession.rs`). Control has no part, unless a voter must move.

## The first design: control's grades

Five watchers counted the share of each node's probes that waited 5 ms. Every 10 s, control gave one of three grades, and each grade made a node's load count four times in the evening out of leaders.
In `bench/crowd reference`, given the true grades, write p99 fell from 67, 89 and 93 ms to 61, 81 and 75. The real grades were worse than that, for three reasons.

- They rested on a minute of probes, and counted a stall of 5 ms like one of 100.
- They were relative to the median node, which says little where nearly half the nodes stall.
- A grade only weighted the load, so a graded node kept a quarter of its share.

The grades also put calm nodes first for reads, and kept new copies from the worst. Neither gain was ever measured, and reads were level with the bare program's, which asks at random. Both went with the grades.
The step `SetRestless` and the view's field stay, unread, since a log of format 6 must replay to the same state on every voter.

## The measure

| Option | Verdict |
|---|---|
| Each caller times its calls | On 150 nodes it calls a peer three times a second, and two callers would disagree, so ranges could go round |
| More probes | They cost calls, and still sample |
| A timer of the node's own | It is blind to the link and to queues of connections, and wakes an idle node |
| **The receiver, from the sender's clock that each call already carries for shedding** | Chosen. It sees every call, costs no message, and gives one figure that all voters share |

The figure is the mean wait over time, less 2 ms of noise. A call that another has overtaken is left out, so a slow sender or link accuses nobody. It sees neither a node's disk nor its outgoing link. A commit can do without the first, and probes find the second.

**A wrong guess.** I took calls to be read in the order in which they came. After a stall, tokio often reads the latest connection first, which then seemed to have overtaken the rest. Real processes showed a lower bound of 0.9 to 1.1 ms where their stalls made about 1.4. Calls that are read within 5 ms now count as one burst.

## The decision

A range goes to a voter whose wait is under half of its leader's, less 0.3 ms. Among those that are about as calm as the calmest, the least loaded gets it. Evening out goes on as before, but only among the calm.

- **No piling.** A node takes no range for its calm once it leads three fifths of its replicas, which is three times its share.
- **No flapping.** Stalls are few and random, so the leader's lower bound is compared with the voter's upper bound. A node that has given up ranges also keeps its figure for 20 s, and four times as long after each relapse, up to 16 minutes.
- **A voter moves** only if the leader has stalled for 30 s, and one of four random outsiders is far calmer than every voter. Control must agree, for the zones' sake. A node moves one voter in 30 s at most.

The model in `succession/tests.rs` had 12 nodes and 60 ranges. "Left" is the share of the ranges of five stalling nodes (80 ms, 0.75 times a second) that they still led after 10 s, over 40 seeds.
The other columns are handovers in ten minutes where **all nodes stall alike,** so each is a wasted one. They are of three or four seeds.

| Each row adds to the one above | Left | 80 ms, 0.75 a second | 200 ms, 0.1 a second |
|---|---|---|---|
| Ten seconds less the worst one, against the mean of thirty | 3% | 437 to 518 | 916 to 1,034 |
| Bounds of one standard error | 4% | 96 to 158 | 751 to 961 |
| The upper bound covers the third worst half minute of the last eight | 4% | 0 to 16 | 263 to 362 |
| **The hold grows fourfold, and keeps the upper bound** | 4% | 0 to 19 | 244 to 258, then 76 to 203 |
| Not taken: a lower bound of 1.5 standard errors | 14% | 0 | 65 to 93, then 8 to 80 |
| Not taken: that, and a ratio of 1.5 for 2 | 14% | 10 to 64 | 116 to 151, then 56 to 173 |
| Not taken: an upper bound of two standard errors, and a ratio of 1.5 | 4% | 45 to 118 | 300 to 341, then 76 to 248 |

So the first row, which looked sound, moved every range about once a minute. Rare long stalls remain the hard case: two in ten seconds look like the start of a bad spell, and a range then moves about every three minutes. I chose speed over the last of that.
A node that stalls five times as often as the rest loses its ranges within a minute. At twice as often it mostly keeps them.

## The gain by itself

`bench/crowd reference --nodes 45 --ranges 45 --reads 9000 --writes 2400 --seconds 50 --warm-up 20`, in simulated time, with one seed. Both runs meet the same stalls, and the nodes find them by themselves. It ran before bursts were counted.

| | Read p99 | Write p99 | Write p99.9 | Led from the restless third, of 47 | Handovers in the 30 s |
|---|---|---|---|---|---|
| Without the figures | 42 | 77 | 166 | 15 | 0 |
| With them | 42 | 69 | 152 | 9 | 15 |

Most of that model's restless machines are only twice as bad as the rest, and a third of its gateways are restless themselves.

On real processes, five of twelve nodes were stopped for 6% of the time, in spells of about 80 ms, beside 400 reads and 200 writes a second. The machine had a load average of 50 or more, so its latencies say nothing, and only the leaders are given.

| Ranges led by the five | Before | After 10 s | After 25 s | Handovers by the calm seven, for stalls |
|---|---|---|---|---|
| Calm nodes waited 0.1 ms; before bursts were counted | 26 of 65 | 16 of 85 | 1 of 102 | 0 |
| Calm nodes waited 0.5 to 1.1 ms, at a load average of 140 | 32 of 77 | 34 of 85 | **22 of 98** | 0 |

In the second run the stalling nodes waited about 2 ms, which was hardly twice the others' upper bound. So where every machine is noisy, only the far worse lose their ranges.
The last row of the model's table would act on more of those: with short stalls ten times a second, and three times the wait, it left 14 of 160 ranges after 15 s, against 60. It also flaps more, and only rented machines can say which matters.

**Not shown:** the write p99 on rented machines. Four runs on the busy one had 33 to 1,835 ms before any stall.

## On a quiet machine

The same five of twelve nodes stalled, and the clients used the other seven. f5124ea0 and f3ca9c4c took turns, as release builds without link-time optimisation, on 18 cores of their own. No request failed.

| p99, ms | 0.3.0 | With calm leaders |
|---|---|---|
| Writes before the stalls | 8.4 / 8.4 / 8.2 | 7.8 / 7.3 / 8.4 |
| In their first 10 s | 52 / 56 / 49 | 35 / 36 / 58 |
| In the next 15 s | 60 / 62 / 58 | **7.3 / 6.9 / 8.2** |
| Reads before the stalls | 5.1 / 5.0 / 4.9 | 5.1 / 4.6 / 5.2 |
| In those 15 s | 9.5 / 9.5 / 9.2 | 9.0 / 9.0 / 9.7 |

The target was a p99 within 15 ms of what it had been, after ten seconds. It was met in all three runs.
