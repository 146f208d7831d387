# The new read, commit and pace on thirty machines

**Questions that one machine cannot answer.** Processes on one machine have no network between them, and stall together.

1. On one set of 30 aged machines, what are read and write p99 in a first job, for 8b37ca8 and for the new design?
2. What does each change gain there by itself?
3. Which waits remain, and do stalls come from the hosts or from a machine's own busy cores?

Six storage machines rehearse the scripts first, and begin on the third question.

**In short:** the median read is a third quicker or more, but **no gain at the cluster's p99 was shown,** and a node uses about 7% more CPU. A few starved machines' own clients set that p99. Pairs below are reads, writes, in ms, and each figure is one run.

## Where stalls come from

On the six machines, a thread slept 2 ms at a time beside the reference load. The table gives the share of moments at which it would have woken over 3 ms late.

| Machine | At a real-time priority | At the usual one |
|---|---|---|
| Five calm ones | 0.01 to 0.15% | 0.01 to 0.43% |
| One of those, during a job | 1.7% | 3.7% |
| One whose host took up to 2.2 of its four cores | 6.2% | 10.7% |

So on a bad machine over half of the lateness is the host's, and no priority helps. Any change of threads can meet a processor that is away. I therefore tried one worker thread, which saved about a tenth of the CPU.
But p99 over all six was 250 to 262 ms, against 131 to 152 with two threads and 100 with four. I had guessed the opposite.

A profile of a calm node had no large item. The largest were the disk's doorbell with about 7%, copying with 3% and fresh pages with 3%. The machine's tunnel took 0.55 cores beside Keyfall's 0.8.

## The two builds

Thirty storage and five key machines of four cores, with 12,000 objects and 5.4 GB of the tenant's copies a node, aged as `docs/performance.md` says. That is under the 12 GB that a projection should have. Neither build had link-time optimisation.
The new one is c0a8897b with [a deadlock](bugs/relays-deadlock.md) mended. Rows are in the order of time, over 40 minutes. No request failed at a live node, and no answer was wrong.

| Build, case | Cores that the worst host took | p50 | p99 | Worst 10 s | Job | 800 GB would take |
|---|---|---|---|---|---|---|
| 8b37ca8, no job | 0.6 to 1.0 | 15, 13 | 41, 39 | 46, 43 | | |
| 8b37ca8, first job | 1.1 | 18, 17 | 57, 54 | 58, 55 | 12.3 s | 30 minutes |
| 8b37ca8, second job, uniform keys | 1.3 | 18, 16 | 47, 42 | 47, 42 | 9.5 s | 23 |
| New, no job | 0.9 to 1.2 | 9, 12 | 32, 38 | 43, 49 | | |
| New, first job | 1.9 | 12, 17 | 57, 68 | 65, 74 | 17.0 s | 42 |
| New, second job, uniform keys | 2.3 | 18, 22 | 104, 109 | 113, 117 | 24.9 s | 62 |
| New, eight more, uniform, with the switches below | 0.9 to 2.0 | 15, 17 | 52, 57 | 70, 80 | 11 to 20 s | 21 to 41 |
| New, one node frozen and one killed for 12 s, without their clients. Before the job it had 65, 74 | 1.9 to 2.2 | 13, 19 | 76, 90 | 84, 104 | 28.4 s | |
| 8b37ca8 again, no job, uniform | 2.2 | 16, 13 | 55, 54 | 61, 58 | | |
| 8b37ca8 again, two jobs, uniform | 2.0 to 2.2 | 17, 16 | 72, 78 | 92, 98 | 23, 19 s | 52, 43 |

- **The hosts changed more than the builds did.** p99 follows the second column. Run both builds' first jobs within minutes of each other next time.
- **A gateway cannot ask around itself.** In the new build's second run, half the gateways had at most 46, 54, and the two worst had 160 and 180. In the next run the four most starved machines led no range, and sent half as much as calm ones. In 8b37ca8's last run the worst had 352.
- The freeze and the kill cost no second over 143 ms. Some 20 s after those nodes were back, writes had two seconds of 233 and 295. I suspect moves of leaders, and did not trace it.
- **Pacing slowed the first job and bought nothing.** The allowance went from 852 MB/s down to 200 as p99 rose, but p99 stayed at 59, 68 after the job. Relief moved 39 groups in that job's fifth second. Its gain was not measured apart.
- With no job a node used 0.80 to 0.84 cores against 0.75 to 0.77, and made 1,330 calls a second against 1,020. Lookups are 640 of them. The goal is 70% of the old CPU.

## Each change by itself

A trial build switched one change back for ten seconds at a time, twice each, with no job. The figures are p50 and p99 of `stage_seconds`, over all gateways.

| Switched | Stage | With the switch | Unchanged, four times |
|---|---|---|---|
| The leader confirms each lookup, with no gap | Lookup | 6.1, 32 and 6.5, 34 | 3.7 to 4.8, 24 to 30 |
| Four voters at once | Lookup | 4.2, 30 and 3.1, 17 | The same |
| Two chosen followers | Commit | 8.3, 45 and 8.8, 44 | 6.4 to 8.2, 27 to 35 |
| Hedges at the 96th percentile | Chunk read | 3.5, 24 and 3.1, 25 | 3.1 to 3.9, 22 to 28 |
| Hedges at the 75th | Chunk read | 3.0, 19 and 3.7, 21 | The same |
| Lookups and applies on a disk thread | Lookup | 3.7, 24 and 4.3, 20 | 3.7 to 4.8, 24 to 30 |
| No shares, during jobs | Getting a key | 9.3, 30 and 6.1, 17 | 5.0 to 7.6, 14 to 32, five times |

Only the majority read and the commit show above the noise. Hedging at the 75th looked best of the rest, but takes more than the budget's tenth.

## What to try next

- Judge a sweep by what it adds to clients' waits, so that a starved host does not slow the whole job.
- Take every other duty off a starved machine, its sweep too, and cut the calls that its own gateway makes.
- Let one call vouch for several lookups. The removed gap had done that for the leader's round.

## Slips

I once swapped builds on the same data, across a change to the layout of the unreleased format 5. The nodes ended on rows that they could not read, and the cluster had to be loaded again. The two clusters cost 105 core-hours, about half of it lost to that, the deadlock and two faults of my scripts.
