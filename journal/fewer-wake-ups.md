# Resting spares, and fewer wake-ups

**Problem.** The goal is 70% of 8b37ca8's CPU for a read and a write. A read cost the same, and [a write 24% more](first-two-followers.md).

**The goal is missed.** After three changes a read costs 97% and a write 110%. Peak rates did not rise, and small PUTs are still 11% slower than in 8b37ca8.

## Where the write's CPU went

Six storage nodes at the reference rates, on a tmpfs of a busy machine, counted by `perf stat`. One run each.

| For each request: 8b37ca8, then the later build | CPU, ms | Context switches | Sends | Syncs | `statfs` |
|---|---|---|---|---|---|
| Read | 1.00, 1.13 | 10.4, 10.0 | 7.0, 6.5 | | |
| Write | 3.80, 4.44 | 39, 50 | 11.4, 15.0 | 5.6, 6.8 | 2.9, 3.1 |

A write's Raft calls rose from 2.2 to 3.4. The probes for limping add 0.8 calls a write at this rate. The ledger adds hardly a system call, and neither it nor the restart proof stood out in a profile.
About a third of all wake-ups were one worker waking its sibling. Apart from MD5 and copying, no function had over 3%.

## The changes

| Change | Its own gain |
|---|---|
| **Spares rest.** After 32 commits in a row within 10 ms, spare followers get one append in 250 ms. One slower commit sends them everything, and ends the rest | 100 writes take under 240 calls, not 400. Seven lukewarm ranges make 551 and 508 calls a second, not 610 and 598. With real processes a write took 14.3 sends and 6.0 syncs, not 16.3 and 6.7, in one run |
| **A lone frame leaves from the caller's thread,** up to 256 KiB | Two debug clusters at once, four times, in ms. Reads: 1.04, 1.06, 1.00, 1.05 became 0.96, 0.96, 0.99, 1.02. Writes: 3.76, 4.03, 3.94, 3.65 became 3.69, 3.80, 3.72, 3.49 |
| **The watch for stalls runs on a worker.** On the main thread each look woke two | Timers that woke the main thread were 5 to 6% of all wake-ups. No gain in CPU showed |

If a share *p* of commits is slow, independently, then *p*(1 − *p*)³² of writes meet a stall during a rest. That is 1.1% at most, and each loses up to 10 ms. The timer is on the commit and not on the calls, since the leader's own disk may be the slow one.
**So machines that stall often gain nothing.** `bench/crowd reference` had 191 Raft calls a second a node either way. Its p99 was 47 ms for reads, and 78 before and 76 after for writes.
A resting spare also cannot answer for a name that was just written, so beside a stalled leader such a lookup may need another try.

I expected the second change to save a sixth of the context switches. It saved 5% of a read's and none of a write's, so its gain is probably in tasks that are not polled.
A sibling that is woken for nothing then watches the sockets, so fewer wake-ups could lengthen the tail. That was not measured between machines.

A trial build with a switch for each ran on a quiet machine too, for 5 s a load. **Its runs differed more than the changes do.** In the first round the host was short of cores.

| CPU, ms, three runs | Read | Write |
|---|---|---|
| 8b37ca8 | 1.39 / 1.41 / 1.48 | 5.4 / 5.6 / 6.1 |
| No change | 1.29 / 1.54 / 1.67 | 6.1 / 6.9 / 6.5 |
| Resting alone | 2.09 / 1.50 / 1.47 | 8.9 / 5.6 / 6.8 |
| Lone frames alone | 1.49 / 1.39 / 1.28 | 8.2 / 6.9 / 6.4 |
| The watch alone | 1.39 / 1.52 / 1.37 | 6.3 / 7.1 / 6.4 |
| All three | 1.66 / 1.37 / 1.63 | 6.5 / 6.0 / 5.7 |
| All three, and MD5 without its task. The task stays | 1.51 / 1.53 / 1.35 | 5.8 / 6.4 / 5.8 |

## The result

`DURATION=8s bench/reference-load requests` and `DURATION=3s bench/side-by-side`, on a quiet machine, in turns, without link-time optimisation. No store gave an error or a wrong answer.
The host was short of cores in the last run of 281815d3. My time limit cut off three of SeaweedFS's runs before 128 KiB.

| Four runs | 8b37ca8 | 281815d3 | Ratio of medians | The same for CPU a request |
|---|---|---|---|---|
| CPU of a read, ms | 1.36 / 1.30 / 1.33 / 1.27 | 1.23 / 1.32 / 1.32 / 1.24 | 0.97 | |
| CPU of a write | 5.37 / 5.10 / 5.27 / 4.61 | 5.68 / 5.75 / 5.65 / 7.43 | 1.10 | |
| GET 4 KiB, a second | 18,951 / 18,720 / 19,008 / 18,084 | 18,951 / 18,795 / 18,772 / 18,643 | 1.00 | 1.23 |
| PUT 4 KiB | 6,599 / 6,322 / 6,191 / 6,155 | 5,605 / 5,482 / 5,602 / 4,811 | 0.89 | 1.19 |
| GET 128 KiB | 10,884 / 9,946 / 10,784 / 9,464 | 10,578 / 9,887 / 10,292 / 9,893 | 0.97 | 1.11 |
| PUT 128 KiB | 2,887 / 3,294 / 3,294 / 3,297 | 3,341 / 3,177 / 3,079 / 2,822 | 0.95 | 1.09 |

| A second | MinIO 2025-01-20 | SeaweedFS 4.18 | 281815d3 over the better |
|---|---|---|---|
| GET 4 KiB | 15,774 / 14,177 / 16,414 / 14,713 | 16,921 / 15,450 / 16,005 / 13,122 | 1.2 |
| PUT 4 KiB | 1,317 / 1,020 / 1,124 / 1,037 | 4,227 / 3,873 / 3,917 / 3,366 | 1.4 |
| GET 128 KiB | 10,570 / 9,170 / 10,235 / 7,493 | 9,273 | 1.0 |
| PUT 128 KiB | 828 / 917 / 1,144 / 946 | 2,010 | 1.6 |

The cost at peak is not explained. Small GETs lost as much as small PUTs, so the spares are not its only cause. The access log was not measured apart.

## Weighed, and not built

| Option | Estimate |
|---|---|
| Fewer probes for limping while other calls flow | 3% at the reference rates |
| Disk threads report through the sockets' poller, which wakes one worker and not two | 2% of a write |
| A segment keeps its direct descriptor open | 1% of a write |
| One call vouches for several lookups | Lookups would have to wait for each other |

## A test that changed

`the_checks_see_the_lease_of_a_node_that_has_just_thawed_as_the_node_does` began to fail. It failed with 23 of 60 seeds, and with 29 before these changes. Its second freeze began just after the first thaw, which starts a renewal.
Each freeze now has its own cluster, with the same times and assertion, and all 60 pass.
