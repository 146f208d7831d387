# Why writes beside a job were slower than in 8b37ca8

**Problem.** On [150 machines](hundred-and-fifty-machines.md) the median write beside a job took 25 ms, against 19 for 8b37ca8. The commit was the largest wait, so I suspected the commit.

**The likely cause is the relief of stragglers.** Its moves slowed every round trip in the cluster, and most of them saved no work. Relief now waits longer and must gain more. The evidence is a fit to those runs, and the remedy's figures are a model's.

## The commit is not at fault

A PUT takes three round trips in a row, as in 8b37ca8: to the chunk's holders, to the range's leader, and from there to its followers. It waits for two syncs, each with a change of thread both ways.
On twenty machines with no job, a commit's median was 10.3 ms. An empty round trip took 4.3 ms, and a follower's work 1.2, of which its sync was 0.5. Beside a job on 150 machines, lookups grew in the same proportion as commits, and they sync nothing.

| Suspect | Finding |
|---|---|
| The new commit | It is about 1 ms quicker than with spare followers that always rest, which is close to 8b37ca8's |
| Batchers and timers | By reading, a lone commit leaves at once at each step, and a follower takes two appends at a time. Only spare followers wait, which costs about 0.35 ms |
| The log's file | It is zeroed ahead and overwritten. The ledger adds an `fallocate` for each MiB. On ext4 without a journal such a sync makes 3.0 requests to the disk, and that of a growing file 3.2 |
| The sweep's transfers | They take a sync of the log from 0.5 ms to 1.4 on a node that sweeps, and that of a copy from 1.6 to 4.3. Their sizes follow the same rule as in 8b37ca8 |
| The sweep's threads | A sleeping thread woke 1.1 ms late at the 90th percentile, with and without a job |
| The ledger's lock, commit notices, applying | By reading, the lock is never held over a write, notices ride on replies, and the leader applies in memory |
| The write's extra tenth of CPU | In a profile of small PUTs, no function grew by more than 1% of the whole |
| 1,410 calls a second against 1,100 | Lookups went from 220 to 675, and Raft's calls from 410 to 237 |

[None of eight switches](final-runs-on-machines.md) along that path was worth keeping.

## What slows a write

The runs on 150 machines give 54 windows of the new builds, each of 10 to 20 s. I fitted the sum of the median chunk write and the median commit to three rates, with a constant for each set of machines. That explains 97% of the variance.

| For the mean node | Adds, with its standard error |
|---|---|
| 100 MB/s swept | 1.3 ± 0.1 ms |
| 10 MB/s of moves, sent and received | 1.1 ± 0.1 ms |
| A tenth of a core taken by its host | 2.2 ± 0.4 ms |

Moves ran at 42 to 54 MB/s in the two jobs with a median of 25 ms that were compared, and at none in 8b37ca8's. That makes 5 to 6 ms, which is the whole gap. The one pair of jobs that differed only in relief had 23 and 19 ms.
A gateway's own sweep and moves hardly predicted how much it slowed, so the cost probably lies in hosts or links that the machines share.

In those two jobs, nodes sent each other 129 and 114 GB in the background. That saved the stragglers 31 and 22 GB of sweeping. There were two faults:

- **Patience was a quarter of a move's time.** That is 52 s with 800 GB a node, but about 1 s with 12 GB. Slow spells mostly lasted 10 to 20 s. In jobs without relief, nodes whose rates projected to 100 to 450 s ended within 37.
- **One node that crawled made relief worthwhile,** and then every node that would end a little after it was relieved too.

## Options

The [model](one-finish-line.md) was given each node's measured rate, two seconds at a time, from five jobs without relief. A node kept its last rate after its record ended, which makes some jobs longer than they were. That replay is not in the tree.
The last column is the model's usual short job, for the six of eight seeds in which a node crawls for good.

| Least patience | Relief must cut a node's time to | Replayed jobs, s | Their moves | With a node that crawls, s |
|---|---|---|---|---|
| No relief | | 45, 38, 45, 35, 46 | 0 | 167 to 240 |
| None, as it was | 0.9, for the slowest alone | 48, 47, 37, 47, 36 | 2,213 | 30 to 38 |
| None | A half | 50, 41, 39, 38, 31 | 1,135 | 30 to 46 |
| None | A third | 45, 39, 45, 38, 46 | 686 | 30 to 45 |
| 8 s | As it was | 44, 36, 35, 35, 36 | 988 | 30 to 53 |
| 15 s | As it was | 39, 36, 45, 35, 39 | 297 | 30 to 45 |
| 20 s | As it was | 39, 36, 45, 35, 39 | 150 | 32 to 51 |
| 10 s | A half | 38, 36, 45, 35, 38 | 498 | 30 to 45 |
| **15 s** | **A half** | 41, 36, 45, 35, 39 | 237 | 30 to 51 |

Patience does nearly all of it in a short job. The half is for long ones, which were patient already. With 800 GB a node and spells of ten minutes, three jobs took 29 to 33 minutes and 362 moves, against 32 to 38 and 733.

**The price:** a short job with a node that crawls for good can end 15 s later. The same node's clients are still spared at once.

**Wrong guesses.** I expected the sweep's large transfers to hold up a virtual machine's packets, and its ciphers to hold up woken threads. Neither showed on machines.
