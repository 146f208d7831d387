# A model of many machines that stall

**Problem.** The collapse on 995 machines and the tail on 150 showed only on rented machines. Each try cost many minutes, and two sets of machines differed twofold.

| Option | Why, or why not |
|---|---|
| Many processes on fewer machines | A rehearsal with 987 processes had not collapsed, and its times were those of shared cores |
| The seeded simulation of whole nodes | Its tick is 4 ms, and each process has a runtime that must take a turn in every tick |
| **The real catalog, `net` and Raft on one runtime, with a model of each CPU** | Chosen. 150 nodes under the reference load take about 45 s for 5 simulated seconds in the dev profile, and one range under 1,000 gateways about 20 s for 20 |

A message occupies its sender's CPU, a wire and its receiver's CPU. Each machine's stalls and each gateway's arrivals have their own generator, so two designs meet the same ones.

## Fitting the stalls

The target was 150 restless machines during jobs. All rows ran the read and the commit of that release. Figures are p50 / p99 in ms.

| Stalls | One message | Lookup | Commit |
|---|---|---|---|
| *The machines* | *about 2 / 13 to 22* | *15 / 60* | *14 / 57* |
| Independent, with a median of 4 ms | not noted | 13 / 49 | 14 / 44 |
| Independent, more frequent and with a longer tail | not noted | 13 / 53 | 13 / 46 |
| In rough spells of half a second, with a median of 6 ms | 2 / 13 | 14 / 43 | 14 / 37 |
| The same, 10 ms | 2 / 16 | 14 / 51 | 14 / 43 |
| **The same, 12 ms,** seeds 1 and 2 | 2 / 21, 2 / 23 | 14 / 67, 14 / 74 | 14 / 58, 14 / 62 |

So the model is a little harsher on lookups than the machines were. With the code of that time it also collapses as the 995 did: 98% of the young bucket's requests failed.

## What it gets wrong

- A stalled machine's timers run on, so it hedges more than a real one would.
- A byte costs 0.1 µs at both ends, which stands for all work on a commit. A leader therefore pays five times for each, and its capacity here is a guess.
- The reference preset's two cores and 150 µs a call were not fitted, and the old design hardly felt them: write p99 was 58 ms, and 55 with no reads. The majority read makes a third more calls, and does feel them: 80 ms with two cores, 56 with four, and 51 with no reads.
- Only the first run in a process replays. A second one gave other figures, so the standard runs are six processes.
