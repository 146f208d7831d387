# A first job on 150 machines

**Questions that [thirty machines](thirty-machines.md) left.** A larger set has slower stragglers and more starved hosts, and those set a job's time and its p99.

1. On one set, with 12 GB of the tenant's copies a node, what are the first job's time and p99, for 8b37ca8 and for today's code?
2. What do the allowance and the relief of stragglers each gain there? Both have only [a model's](one-finish-line.md) figures.
3. Does p99 hold with uniform keys, and while one node is frozen and another killed?

**In short: the goal is missed, and no gain over 8b37ca8 was shown** in a first job's time or in p99. With no job the median read is a third quicker. Writes beside a job are [slower](writes-beside-a-job.md). The runs found four faults, which are mended.

Each node had 30,000 objects' share, or 12.5 GB of the tenant's copies, and was aged as `docs/performance.md` says, with about 370 ranges. No build had link-time optimisation. Pairs are reads, writes, in ms, and each row is one run. No answer was wrong.
A few jobs outlasted their load by up to 4 s, and the one of 66 s by 26. The trial builds' switches are not in the tree.

## Three sets of machines

Rows are in the order of time. On every set the worst host took two of a machine's four cores, and a tenth took 0.5 to 1.

| Set 1, key nodes of four cores | p99 before | p50 during | p99 during | Worst 10 s | Job | Minutes for 40 TB | Refused |
|---|---|---|---|---|---|---|---|
| 8b37ca8, first job | 59, 58 | 20, 20 | 65, 66 | 78, 76 | 38.8 s | 41 | 0 |
| 8b37ca8, uniform keys | 58, 61 | 22, 20 | 68, 58 | 76, 66 | 34.6 s | 37 | 0 |
| About c284ab68, first job | 135, 143 | 14, 20 | 70, 72 | 96, 82 | 42.3 s | 45 | 0 |
| Uniform, no allowance | 56, 68 | 22, 23 | 121, 106 | 295, 270 | 34.4 s | 37 | 5,666 |
| Uniform, no allowance and no relief | 217, 229 | 16, 19 | 172, 164 | 303, 279 | 36.2 s | 38 | 5,261 |
| One node frozen and one killed for 12 s | 84, 100 | 13, 18 | 68, 74 | 88, 84 | 40.8 s | 41 | 0 |

| Set 2: a looser curb, merged audited reads, quicker rebuilds | p99 before | p50 during | p99 during | Worst 10 s | Job | Minutes | Refused |
|---|---|---|---|---|---|---|---|
| First job; five machines were starved | 63, 80 | 18, 25 | 121, 147 | 184, 221 | 66.0 s | 71 | 0 |
| Uniform, beside that job's end | | 12, 16 | 295, 328 | 508, 500 | | | 1,941 |
| No allowance and no relief; two were starved | 47, 59 | 15, 22 | 63, 74 | 68, 82 | 29.8 s | 31 | 0 |
| Uniform, no allowance | 42, 54 | 22, 26 | 76, 86 | 84, 88 | 29.2 s | 30 | 0 |

| Set 3, key nodes of eight cores | p99 before | p50 during | p99 during | Worst 10 s | Job | Minutes | Refused |
|---|---|---|---|---|---|---|---|
| 8b37ca8, first job | 70, 70 | 19, 19 | 74, 74 | 96, 86 | 45.9 s | 49 | 0 |
| About 4a8a7e36, first job | 127, 139 | 18, 25 | 98, 117 | 143, 164 | 43.9 s | 48 | 0 |
| Uniform; 149 machines' results | 311, 319 | 21, 25 | 129, 143 | 483, 516 | 43.1 s | 47 | 1,953 |
| One node frozen and one killed; 147 machines' | 135, 143 | 18, 26 | 131, 152 | 193, 217 | 41.1 s | 44 | 0 |
| That with curbs left to control; the fourth job, 30 s after all nodes restarted | 70, 84 | 17, 25 | 76, 90 | 84, 102 | 45.5 s | 46 | 0 |

## What they found

| Fault | Evidence | Change, and its own gain |
|---|---|---|
| [The curb held steady loads](bugs/curb-keeps-a-steady-load-queueing.md) | It accounts for most p99s over 100 ms with no job, and probably for the refusals | Requests that waited over 100 ms for admission fell from about 0.6% to 5 in 2.5 million |
| Audited reads saturated the key nodes | With uniform keys, four calls for each read. Shares took 29 ms at the median and 70 at p99, and a lease 46 to 50 ms | Reads go together once two wait. Shares took 11 and 27 ms, on another set. That leaves out the wait for a call to leave |
| Shedding some of its groups did not help a straggler | Two starved nodes swept at 250 MB/s, and at 20 to 50 after most groups had gone, with their disks as busy. What stayed was read copy by copy. Control then took the dead space for a few huge groups, and moved no more | A node sheds all or none, and rests meanwhile. In the next first job no node swept after 36 s, but a hand-over held the job until 44 |
| The allowance slowed jobs for little | On set 2 it took the median node down to 235 MB/s for the clients of starved machines. With no allowance, p99 was a third higher than at rest | Limping nodes' clients do not count, and more is tolerated where p99 is missed anyway. The median node then stayed over 430 MB/s |

Two more changes were not measured apart. A node that is behind no longer waits 11 s after one long stall, which had made three of one job's last five nodes late. And four cores rebuild at 128 MB/s, since moves took 20 s.

**Neither the allowance nor relief has yet shown a gain on machines.** Relief was worth 2 s and 0.5 s in the two pairs, which is noise. The two quickest jobs had no allowance, but they were not first jobs, and their hosts had calmed.

In the model, whose gaps now cost what was measured, the planner's charge for a move was chosen from eight seeds:

| Charge | The six jobs with a crawling node, which take 167 to 240 s unrelieved | The two of 30 to 31 s without one | Moves |
|---|---|---|---|
| 1 | 30 to 37 s | 32, 31 s | 299 to 386 |
| 2 | 29 to 39 s | 33, 30 s | 111 to 314 |
| **4** | 30 to 38 s | Unchanged | 0 to 238 |

The test of that model had demanded that relief shorten every job. It now also accepts a job in which nothing moves, and keeps its limit of 33 s.

**Wrong guesses.** I blamed a spike at the revocation on the fence, and it was the curb. Asking four voters at once took half a millisecond off a lookup's median, for 260 more calls a second and no gain at p99. Key nodes of eight cores did not lower the tail of shares.

## The waits that remain

From the first 15 s of the last job:

| Stage | p50, p99 with no job | Beside the job | Share over 50 ms |
|---|---|---|---|
| Lookup | 5, 33 | 8, 38 | 0.3% |
| Chunk read, with its key | 5, 33 | 9, 45 | 0.5% |
| Chunk write | 6, 43 | 10, 43 | 0.5% |
| Commit | 9, 44 | 14, 62 | 1.7% |

A request has two of these in a row. Even the best gateway had a p99 of 38, 57, and the median one 58, 72. The commit is the largest, and grows most beside a sweep.
A node used 0.92 cores with no job, against 0.84 to 0.88 for 8b37ca8, and made 1,410 calls a second against 1,100.

`exposure` listed 4.7 million versions in 35 s on set 3, with one of the command's cores busy. That would be 37 minutes for 300 million. It includes the serial passes over the audit and the access log, which were not timed apart. The dry run took 0.4 s.

The three sets cost about 540 core-hours.
