# Pacing by latency

[One scheduler](one-scheduler.md) has replaced this pacer. The measurements below still explain its constants.

**Problem.** Sweeps, compaction, scrubs and repair should take all that clients leave, on disks from 150 MiB/s to over
1 GB/s, without p99 passing 50 ms in any 10 seconds.

**Chosen.** One rate for the node. Every 100 ms a pure controller looks at p90 and p99 of this node's disk waits and of
its gateway's requests (since changed: see the last section). It doubles the rate until one first passes its limit, then cuts by 15% (40% if far over) and
climbs by 3 to 10%. Blocks are sized to 4 ms at the current rate, so a slow disk has little queued ahead of a client.
The floor is 1.25 times what the deadlines need, and at least 24 MB/s. A deadline that is near or past counts as five
minutes away, or a late job would take the whole disk.

These figures are from models, not disks (`pace/model.rs`): the real pacer on a paused clock, a cap of 150 MiB/s each
way, and 400 requests/s of 133 KB on average.

| How the cap acts | Share of the spare capacity used | Worst 10-second p99 of disk waits |
|---|---|---|
| A steady queue | 94% | 17 ms |
| A budget for each 100 ms | 91% | 35 ms |
| A token bucket that stops for 100 ms when empty | 83% | 91 ms |
| The same, remembering the cliff | 84% | 54 ms in the first window, then 1 ms |
| The same, acting on a stall at once | 80 to 83% | 25 ms |

**What failed.** Cutting and climbing assumes that latency warns first. A bucket gives no warning, and the controller
met it again and again. Now repeated stalls mark a cliff: the rate stays at 85% of it, and comes back up to it over 20 s.

The first window still missed, and for a while the test exempted it, which was wrong. A trace showed two causes. A second
stall counted only within two seconds of the first, and came after three; now ten count, while no cliff is known. And the
old rate held until the next tick, which was long enough to stall again; now a stall is acted on at once. The test is
strict again. Of 40 seeds, those over its 40 ms went from 28 to 2 on the bucket (worst 57 ms), and from 6 to 3 on the
budget (worst 46 ms). The price: two chance stalls in ten seconds hold a healthy disk's rate down for 20 s.

**A weakness, until the last section.** The controller could not tell who made clients slow. If they were slow for another
reason, such as a closed-loop benchmark, the background ran at its floor.

## Against a fixed rate

The rival is in commit `c0f4350`, behind `KEYFALL_TRIAL_FIXED_RATE=BYTES_PER_S`.

**Twelve real 2-core nodes,** one run each. Cells are MB/s a node, and read p99.

| Pacing | Half the reference load | The full load |
|---|---|---|
| No job | 40 ms | 82 ms |
| Fixed 150 MB/s | 148, 168 ms | 98 to 134, 135 ms |
| Fixed 450 MB/s | 426 to 446, 111 ms | 171 to 293, 160 ms |
| Feedback, at first | 8, 39 ms | 7, 113 ms |
| Feedback, since `8d1fb0a` | 83 (slowest) and 132 (median), 48 ms; worst 10 s 59 ms | 23, 113 ms |

The comparison found a fault: over 100 ms, p99 was the one slowest request, so the sweep crawled. Clients' latency is now
judged over a second, against higher limits. No fixed rate under 150 MB/s was tried there, and one may do as well.

**The models above,** three seeds each. Cells are mean MB/s, and the worst window's p99 of any seed. The changing load is
100 requests/s for 30 s, then 1,300 for 10 s. Neither it nor the fixed rates are in the committed test.

| Load | Pacing | Steady queue | Budget | Bucket |
|---|---|---|---|---|
| Steady | Feedback | 122, 17 ms | 120, 38 ms | 107, 25 ms |
| Steady | 60 MB/s | 60, 7 ms | 60, 6 ms | 60, 1 ms |
| Steady | 90 MB/s | 90, 9 ms | 90, 6 ms | 90, 1 ms |
| Steady | 120 MB/s | 120, 15 ms | 120, 21 ms | 120, 1 ms |
| Steady | 150 MB/s | 129, 19 ms | 127, 44 ms | 130, 95 ms |
| Changing | Feedback | 121, 27 ms | 117, 44 ms | 86, **68 ms** |
| Changing | 60 MB/s | 60, 22 ms | 60, 36 ms | 60, 1 ms |
| Changing | 90 MB/s | 84, 28 ms | 85, 56 ms | 85, 96 ms |
| Changing | 120 MB/s | 107, 36 ms | 107, 74 ms | 108, 99 ms |
| Changing | 150 MB/s | 130, 42 ms | 128, 84 ms | 130, 99 ms |

**Six nodes on one machine,** with the first feedback, at a load average of 59 to 128 from other work. Jobs ran back to back
under 330 reads and 44 writes a second; the changing load added two 3-second bursts of 1,800 requests a second. Each cell
has every run whose output was kept: a first steady round's was overwritten, and one run at 270 MB/s did not start.

| Load | Pacing | MB/s a node | Read p99 before, ms | Read p99 during | Write p99 during |
|---|---|---|---|---|---|
| Steady | Feedback | 24 / 22 / 74 | 52 / 193 / 18 | 56 / 311 / 41 | 51 / 197 / 45 |
| Steady | 30 MB/s | 28 / 28 / 27 | 52 / 54 / 17 | 49 / 48 / 30 | 62 / 61 / 37 |
| Steady | 90 MB/s | 75 / 80 / 82 | 28 / 46 / 12 | 96 / 45 / 31 | 135 / 78 / 45 |
| Steady | 270 MB/s | 147 / 135 | 14 / 19 | 109 / 135 | 172 / 205 |
| Steady | Feedback, shipping | 19 / 20 / 40 | 35 / 19 / 14 | 62 / 35 / 37 | 62 / 42 / 54 |
| Changing | Feedback | 21 / 9 / 8 | 21 / 37 / 23 | 90 / 221 / 1,032 | 104 / 221 / 852 |
| Changing | 30 MB/s | 25 / 18 / 20 | 65 / 270 / 160 | 184 / 1,638 / 410 | 238 / 1,704 / 377 |
| Changing | 90 MB/s | 82 / 70 / 69 | 18 / 96 / 42 | 29 / 139 / 111 | 37 / 131 / 135 |
| Changing | 270 MB/s | 136 / 25 / 138 | 19 / 311 / 45 | 115 / 4,325 / 139 | 135 / 2,359 / 156 |

No run had an error or a wrong answer. Here the other work set p99, which was often over 50 ms before the job began. So
feedback met its known weakness, and a fixed 90 MB/s was faster in every round, by three times or more in all but the
quietest, with no clearly worse p99.

**Chosen: feedback, though it is not the faster side everywhere.** Under a steady load the best fixed rate equals or
beats it, but that rate has to be found for each disk and load, and the same 120 MB/s gives 99 ms once the load changes.
On the real nodes only feedback kept p99 under 50 ms over a job, and only at half load. It still misses when a burst meets a bucket.

## A cliff that was not there

On 150 machines that the reference load had saturated, disk waits passed 65 ms for want of CPU. The controller took that
for a cap near its least rate, and the job had not ended 45 s after the load stopped. That is the likely cause, from reading
the controller; the nodes' decisions were not logged. Stalls at the least rate now mark no cliff, and a node with no clients
forgets one.

## Only for harm that it does

**Problem.** On separate machines, clients' p99 was often 30 to 80 ms because of other nodes and the network. Every node then
sat at its floor with cores idle. In another run most nodes were done in 25 s and a few took 72 s. No decisions were logged
there, so the causes are from reading the controller. Three slow requests in a second made four cuts. And each pair of chance
stalls marked a cliff at a rate that the last cliff had already lowered.

**Chosen** (`pace/limits.rs`, `pace/lag.rs`).

- **Only this node's waits count:** for its disk, and for its cores. The second is the *lag* of a 5 ms timer, which runs only
  while there are both clients and background work. Unlike CPU use, lag also shows a host that takes the processor away.
  Clients' latency can only excuse lag: it never causes a cut by itself.
- **A rest tells noise from harm.** When waits have been over their limits for about half of the last second, the node drops
  to its floor for one second, at most every eight. A quarter more than the worst that it sees then becomes the limit for 20 s.
  The limits cannot rise past two or three times their first values, so an overloaded node still stays at its floor.
- **A stall well under a cliff removes the cliff** and does not lower it. If the cap is real, the next stall marks it again.
- **Sealing runs under `SCHED_IDLE`,** so it leaves a core at once, where even nice 19 keeps it for a time slice. The floor's
  share, saved up for 10 s, stays at nice 10, and so does all work on a node with no clients. Before that last exception, with two, and then six, busy loops on its two cores, one store swept 1 GB at 79 and
  45 MB/s (240 MB of it from the saved share); with one loop, at 644 MB/s.

**What failed.** At first a block's read and write ran on the idle thread too. Reading showed two faults before it was
committed. The write holds a pass, so a fence, and with it the lease, could have waited on a starved thread. And Linux gives
such a thread's I/O the idle class, which `mq-deadline` may hold back for ten seconds. So a block now changes threads twice, and the
idle thread only computes.

| Model, 40 seeds | Share of the spare capacity | Seeds whose worst window passed 40 ms, and the worst |
|---|---|---|
| A steady queue | 93% | None; 18 ms |
| A budget for each 100 ms | 82% (91% with no rests) | 2; 43 ms (6 and 46 ms with no rests) |
| A token bucket | 82% | 2; 57 ms |

The bucket first had 13 seeds over, and I blamed the new rules. The cause was older: the mean rate began at zero, so a stall in a
job's first second counted as one at the least rate, and the first window had three.

**On two cores.** `DURATION=10s bench/two-cores` puts three storage nodes and three key nodes on two cores of a quiet machine, with
three nodes' share of the reference load and 3 GB of copies. It is harsher than one node on two cores: there are three floors, and
jobs so short that the saved share is a large part of them.

| Run | No job: cores used; read, write p99 | Jobs: cores used; read, write p99 | Each job |
|---|---|---|---|
| 1 | 1.07; 12, 17 ms | 1.60; 44, 41 ms | 7.7, 3.6 s |
| 2 | 1.31; 18, 24 ms | 1.58; **92, 98 ms** | 11 s |
| 3 | 1.16; 14, 17 ms | 1.57; **78, 72 ms** | 9.8, 4.1 s |

So p99 missed 50 ms in two runs of three, and the cause was not found. The limits for lag are a guess. [Performance](../docs/performance.md) has this pacer
on separate machines.

**Limits.** Priorities act only within one control group or session, so the sweep does not yield at once to other services; their
wait shows only as far as it makes this node lag too. Harm that is neither a disk wait nor lag, such as taking memory bandwidth, goes unseen.

## Larger blocks, and a climb by steps

Fixed rates, switched at random every two seconds within one run on twelve real machines:

| Rate asked, MB/s | 60% of the load: rate, read p99 | The full load: rate, read p99 |
|---|---|---|
| 25 | 26, 35 ms | 21, 86 ms |
| 100 to 150 | 99, 38 ms | 140, 96 ms |
| 200 to 300 | 200, 34 ms | 282, 127 ms |
| 350 to 500 | 301, 38 ms | 367, 158 ms |

- **Blocks.** Each costs a fixed number of wake-ups. Blocks of 10 ms at the rate, not 4, left 0.05 cores more idle; 25 ms took another 12 ± 6 ms off p99. They now grow to 24 ms
  while the disk shows no queue. At first they grew after a stall too, and the token-bucket model went to 74 ms.
- **Holding the sweep back during bursts of requests** was built and dropped: +2 ± 2 ms.
- **Steps.** The pacers' logs on 150 machines showed lag over its limit in a fifth of all observations, on fast and slow nodes alike, and single nodes wandering between 27 and 530 MB/s.
  A climb by a factor gives no pull towards a common rate. One run each, at 60% of the load; the stepped runs outlasted their load by 7 to 13 s:

| Climb | Read, write p99 | Slowest, median node, MB/s |
|---|---|---|
| By a factor | 55, 51 and 68, 61 ms | 105, 427 and 190, 417 |
| 8 MB/s a step | 68, 61 ms | 16, 278. The twelve longest sweeps ran at 129 or more while the load ran, and the 16 is unexplained |
| 4 MB/s a step | 56, 53 ms | 115, 252 |

Steps narrow the spread, but **were not shown to end a job sooner at the same p99.** Chosen: 4 MB/s, growing with the time since the last cut, so that a node that meets no lag
still climbs fast. [The headline runs](headline-runs.md) have that pacer on twelve machines and on 150.
