# The headline runs: the machines decide more than the code

**Problem.** The goal is 445 MB/s on the slowest node, with p99 under 50 ms. These are the runs at the full reference load, in order, so that a change
in the code is not taken for one in the machines, or the reverse. [Pacing](pacing.md) and [sparing busy nodes](sparing-busy-nodes.md) have the attempts between them.

| Storage nodes | Build | p99 with no job | Read, write p99 in a job | Slowest, median node, MB/s | Projection |
|---|---|---|---|---|---|
| 12 | 0.1.0 | 107 ms | 115, 121 ms | 59, 202 | |
| 12 | 88f769a | 74 ms | 70, 74 ms | 80, 156 | 2.5 hours |
| 12 | 2a37dd6 | 24 ms; 43 from cold | 34, 33 ms | 518 to 1,113, and 1,039 to 1,632 | 12 to 22 minutes |
| 150 | 0.1.0 | 901 and 1,278 ms, from cold | 234, 250 ms | 56, 74 | 3.9 hours |
| 150 | db07d58 | 54 ms; 217 from cold | 74, 68 ms | 44, 184 | 4.4 hours |

Between 88f769a and 2a37dd6 nothing on the data path changed, so **that tenfold gain is the machines'**: another day's, with almost no time stolen by their hosts.
The better p99 on 150 nodes is probably theirs too, at least in part.

On the slower twelve, 88f769a ran ten jobs at half the load: 12 to 19 s each, p99 43 and 44 ms (68 in the worst ten seconds), the slowest node at 178 to 287 MB/s.
0.1.0 at half the load had given 63 ms with uniform reads, 51 ms with kills, and 3.5 hours and 102 ms with an eviction. Capped disks had given 47 ms on 8d1fb0a.

## Why 150 are slower than twelve

Each node has the same load at both sizes, and the last two sets had the same family of processor.

| | 12 nodes | 150 nodes |
|---|---|---|
| A machine's idle share with no job | 55 to 67% (three machines) | 40% (the median) |
| Stolen by the host | 0.3% | 1%, and up to 8% |
| The load tool's CPU for a request | 152 us | 210 us |
| p99 with no job | 24 ms | 51 and 54 ms |

At 150 nodes the kernel takes 42% of the median machine, and all programs' own code 17%. So most of the cost is in the network's tunnels and in system calls. Calls to 149 peers
share fewer writes than calls to 11, and fewer copies are local, but I did not separate these causes.

With p99 already at its limit, the pacer does as rule 12 says, and leaves a third of the cores idle. Each of the eight slowest nodes lost 3 to 7% of its time to its host
and had 27 to 31% idle; each of the five fastest lost 1% at most, and had 42% or more. The last one's own clients had a p99 of 197 ms, and it
swept at its least rate for most of the job. It held 2.6 GB against a mean of 3.3, probably because it was spared.

**Not tried.** A node that is slow for its own clients anyway could sweep faster, at the price of their latency alone. A gateway could write to a subset of the groups, so
that its calls share connections.

**Shortfalls of the last run.** It lasted 100 s and not three minutes, for want of machine time, and had one job, so no fit from two sizes. I gave the load tool a limit of 40 s for a job,
having expected 10, so its figures for "during" end there. The job's whole time and each node's are from the certificate.
Its p99 "with no job" is that of the last 50 s, in whose first half two nodes at most still swept, and the proof ran. Its worst ten seconds of reads, 59 ms, came after the job.

## One machine

The same holds there. A build from before 88f769a, on another machine, against db07d58 in [performance](../docs/performance.md#beside-minio-and-seaweedfs):

| Three runs | Keyfall | The better peer | Ratio of medians | db07d58's ratio |
|---|---|---|---|---|
| PUT 4 KiB | 7,672 / 5,871 / 4,798 | 3,091 / 3,038 / 3,006 | 1.9 | 2.2 |
| GET 4 KiB | 41,292 / 36,154 / 32,491 | 14,647 / 15,073 / 15,497 | 2.4 | 2.6 |
| PUT 128 KiB | 3,124 / 3,073 / 2,247 | 2,078 / 1,865 / 1,864 | 1.6 | 2.2 |
| GET 128 KiB | 14,571 / 14,448 / 11,789 | 6,200 / 7,786 / 6,603 | 2.2 | 1.8 |
