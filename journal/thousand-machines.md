# Service on 495 machines, in place of 995

**The question that one machine cannot answer.** On 995 one-core machines, 59% of requests once failed. [Relays](relays.md) remove the cause in a model that has no chunks, keys, leases, handshakes or tunnels.
Do 995 real machines carry the whole reference load from a young bucket, with garbage collection, through a job in which five nodes and control's leader are killed? The collapse did not show on 300 machines.

**No cluster of over 500 machines was available, so that question is still open.** What follows is on 495 one-core storage machines and five key nodes of eight cores, with 198,000 objects, 3,000 tenants and a `delete_grace` of 20 s.
Half the reference load gives each machine what it would have among 995. The new build is 0daa7779. Neither build had link-time optimisation. Rows are single runs, in the order of time. Pairs are reads, writes, in ms. No answer was wrong.

| Build, share of the reference load | Failed at live nodes | p50 | p99 | Busy and stolen share of the core | Calls a second, a node |
|---|---|---|---|---|---|
| New, all of it for 100 s, with the job and the kills | **60%** | 6 s before the job | | 0.72, 0.25 | 490 to 780 |
| New, half, 40 s | 0 | 17, 20 | 369, 492; in the last 10 s 217, 287 | 0.47, 0.04 | 255 |
| That, through a job of 41 s and the kills | 0 | 17, 22 | 369, 459 | 0.52, 0.05 | 275 |
| New, half, all machines overwrite the same hot keys | 0 | 17, 22 | 287, 418 | 0.49, 0.04 | 261 |
| New, 68% | 0 | 32, 32 | 770, 1,049 | 0.59, 0.07 | 338 |
| The floor, half, three phases | 0 | 12, 13 | 200 to 220, 160 to 180 | 0.25, 0.04 | 170 |
| 8b37ca8, half, 30 s from a young bucket | 0 | 26, 22 | 1,442, 1,278; in the last 10 s 319, 393 | 0.40, 0.05 | 190 |
| 8b37ca8, all of it for 25 s | 16% | 1 s | | 0.68, 0.17 | 470 |

- **At 995 machines' load for each, nothing failed.** But the first run had already split the bucket into 185 ranges, so the new build's start is not comparable with 8b37ca8's. And 8b37ca8 served that load too, so this does not show that relays cure the collapse.
- p99 through the job was 1.8 times the floor's for reads and 2.7 times for writes. The aim is 1.5.
- **The whole load is a little more than these cores can do, and both builds collapsed.** By the end the new one served a sixth of it. That led to [the limit on a congested cluster](congestion.md). The cluster was sound again within a minute of the load's end, and the job ended.
- Over 20 nodes were marked as limping at half the load. Each change of a mark goes to every node, which made up to eight view polls a second on each.

**Wrong guess:** under the overload 2,523 groups showed as degraded and 700 moved, and I took that for sound nodes being called sick. None was. The groups had missed third copies, and the moves were relief of stragglers, which now waits out an overload.

The run cost 177 core-hours.

## The next try

The question is the same, and it needs all 995 machines: only there does each of a thousand gateways meet the whole load on a young bucket. Thirty storage machines come first, to rehearse the script, since relays begin at 25.

A cluster of over 500 machines was refused again. A narrower question can be put to fewer: do 995 real *nodes*, with their chunks, keys, leases and handshakes, carry the whole load through the job and the kills?
They need about 470 cores, so one machine cannot say. 199 machines of four cores, with five nodes of one thread on each, leave that some slack. 8b37ca8 runs on the same set, to show whether such a set can collapse at all.

**They do, but so does 8b37ca8.** [The page of tables](tables-of-0.2.md#995-nodes) has the figures. The new build was 1ac928bc, and ran first. So the first question is still open, and only the model shows that relays cure the collapse.

| Read / write p99 in each ten seconds, ms | 0 | 10 | 20 | 30 | 40: job and kills | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|---|---|---|
| New, from 57 ranges in all | 655/672 | 287/279 | 135/135 | 100/115 | 360/303 | 92/102 | 100/113 | 106/125 | 100/115 | 184/221 |
| 8b37ca8, from 91 | 1,016/426 | 524/123 | 213/94 | 92/80 | 393/152 | 88/90 | 82/82 | | | |

| The floor's phases, in order | Calls a second, a node | Read, write p99 |
|---|---|---|
| Plain | 99 | 85, 110 |
| Plain | 99 | 65, 88 |
| With majority reads, key calls and audit syncs | 181 | 97, 120 |
| Plain, beside a copy of 50 MB/s | 99 | 70, 130 |
| Plain | 99 | 65, 91 |

- Through the job, p99 was 4.2 and 1.6 times that of the floor beside its copy. In the calm ten seconds before, it was 1.5 and 1.3 times the plain floor's. The floor has no revocation and no kills.
- All nodes were ready within ten seconds, and the preload took half a minute. After the run, 119,138 objects read back right. Revoking took 1.6 s, against 0.6.
- The new build costs more here: 0.20 cores a node from second 35 on, against 0.16 over 8b37ca8's whole run. A node made about 310 calls a second, against about 200. Of those, 98 were lookups, 37 dropped garbage, 27 went to relays and 23 were probes.
- **Wrong guess:** that one thread for each node would make a crowded leader as weak as on a one-core machine. It kept a whole core, and the tunnels ran on the other three. [An earlier rehearsal](a-thousand-machines.md#wrong-guesses) had already hinted at that.

The run cost 534 core-hours. The cluster was held for 38 minutes, and stood idle for about 25 of them, between my commands. One command for the whole run would have saved that.

## A third try

The question is still the first one, and only 995 one-core machines answer it. Thirty come first, to rehearse the script. The whole run is one sequence of commands this time, which ends by giving the machines back.

Over 500 machines were refused a third time. Two narrower questions remain, which need hundreds of one-core machines. Does this build serve each machine's share from a *young* bucket? The first run had split the bucket before it measured that.
And does control's limit, which was tried on 100 machines, prevent the collapse that 495 had under the whole load?

**Yes to both, but p99 is ten times the floor's.** [The page of tables](tables-of-0.2.md#machines-with-one-core) has the figures. The build was a2dedd86, and the catalog had 78 ranges in all when the load began.

| Load, in order | p50 | p99 | p99 in the worst 10 s |
|---|---|---|---|
| Half, the first 40 s | 21, 25 | 442, 819 | 819, 1,212 |
| The job and the kills | 20, 24 | 352, 573 | The same |
| The minute after | 15, 21 | 168, 221 | 1,507, 721 |
| Half, all machines overwrite the same hot keys | 16, 21 | 148, 205 | 164, 229 |
| All of it for 40 s | 385, 639 | A tenth was refused | 38% in the worst second |
| Half, 13 s later | 14, 20 | 262, 467 | 385, 754 |
| The floor: three plain phases | 6, 12 | 25 to 38, 38 to 45 | |
| The floor beside a copy of 10 MB/s | 6, 12 | 34, 49 | |
| The floor with majority reads, key calls and audit syncs | 7, 12 | 39, 45 | |

- The floor's copy was too slow for a fair match, since the median node swept at 99 MB/s. The floor also keeps each object's size, and serves the hottest from a cache.
- The job was shorter than I expected. The kills came 5 s into its 9.4 s, near the end of the sweep.
- A machine was 0.49 busy, of which Keyfall's process took 0.18. Under the floor it was 0.23. A profile on one machine had no function of Keyfall's over 3%, and an idle node used 0.02 cores.
- The tail has three known parts. Splits fill the first 20 s. From second 20 to 39, 5% of lookups and 2% of commits were relayed, and those took 51 and 109 ms on average. And [large popular objects](popular-chunks.md#hedges-undo-the-relays) bring stalls.
- Nodes were marked as limping 648 times in four minutes, and `status` offered to evict each. What those marks cost is not known.
- In the rehearsal, five kills among 30 machines took three voters of one range, and 68 requests failed until they were back.

The rehearsal and this run cost 127 core-hours, and the trial of hedges 50.

## A fourth try

The question is still the first one: do 995 one-core machines carry the whole reference load from a young bucket, through a job with kills? Thirty rehearse the script, and the large cluster is asked for once.

Over 500 machines were refused a fourth time. One question is new: `init` gives such a cluster the code 3+3, which has run on 150 machines at most. Do 495 one-core machines carry their share of the load with it, from a young bucket through a job with kills?

They did not. That run could not tell the code from this release's other changes, or from the set. So a second set runs 3+3, copies and 0.3.0 in turn.

**Neither the code nor this release makes a young bucket slow there, but all three are slow.** Each row is one run of a new cluster of 495 one-core machines, at half the reference load, with the job after 40 s. The floor ran on the first 100 machines. No answer was wrong.

| Set, build | Seconds 10 to 40: p50 | p99 | The floor's p99 | Job, s | p99 from then on | Failed at live nodes | Limping at the end |
|---|---|---|---|---|---|---|---|
| First, 3+3, with five nodes and control's leader killed | 168, 213 | 3,277, 4,850 | 86, 80 | 67 | Endless | **19% of those from the job on** | 245 |
| Second, copies | 74, 96 | 1,278, 2,228 | 68, 74 | 22 | 983, 1,737 | 926 | 0 |
| Second, 3+3 | 76, 92 | 1,311, 2,163 | 68, 66 | 28 | 2,163, 3,539 | 726 | 167 |
| Second, 0.3.0 | 70, 94 | 1,180, 2,359 | 115, 111 | 27 | 1,737, 2,884 | 33 | 159 |

- **The time goes to the catalog.** Over a third of lookups and of commits went through relays, and took 104 and 256 ms at the median, where a chunk's read or write took 8. A young bucket's few ranges have leaders of one slow core.
- These sets were worse than the third try's, whose floor had 25 to 45 ms and whose medians were 21, 25. Some of their processors lacked AVX-512.
- The new builds refused more requests than 0.3.0, nearly all in the load's first ten seconds.
- With 3+3 a node made 11 comparisons of groups a second, against 3, and a third more reads of chunks.
- **The first run's collapse is not explained.** It alone had kills, its set was twice as slow before them, and I gave the machines back before I had looked at it. It took no metrics. Kills were not tried with copies.

The two sets took 232 core-hours.

## The same failure on one machine

**Question.** Is the code to blame for the 19%? If so, it cannot be the default.

45 nodes of one thread ran on one machine, each with a small share of a core, at 760 requests a second from a young bucket. A job began, and two nodes and control's leader were killed. The machine was overloaded by other work, so single runs are noisy.

| Failed from the job's start | 3+3 | Copies | 0.3.0 |
|---|---|---|---|
| 0.067 of a core, with repeated revocations | 21%, 44% | 19% | 22% |
| The same with no kills | 37% | | |
| The same with the sweep capped at 1 MB/s | 18% | | |
| 0.1 of a core, with repeated revocations | 0 | 0.4%, 0 | 1.0%, 0 |
| The same with two evictions | 0, 0 | 0.3%, 0 | |
| 0.1 of a core, on one shared volume, which made groups move | **8.2%** | 0.4% | 0 |

At 0.067 of a core, 2 to 28% failed before the job too. Service recovered once the sweeps had ended.

- **The busiest range's leader saturates.** In the two runs that were examined, it used all of its share, and the median node 62%. Relayed commits took 1 to 2.5 s, and chunks' writes 0.1. Requests waited at the gate, and got 503.
- Control's limit on a congested cluster cuts only clients, and a new leader of control forgets it for 2 s. But capping the sweep did not cure the failures.
- **Wrong guess:** that marks of limping cause it. The failing runs had at most 6, and one with 19 failed 0.3%.
- 3+3 makes about 3.5 times as many comparisons. After evictions, its median latency was twice that of copies, in both pairs.

**3+3 stays the default.** Such failures need neither the code nor the kills, and no run lost a chunk or read a wrong byte. That the 495 machines failed for this reason is likely, and not shown. Where nodes are this short of CPU and groups move, the code does cost more than copies.
