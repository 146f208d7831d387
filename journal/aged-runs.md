# Aged clusters on separate machines

**Problem.** 021fbf0 looked fast on young clusters with few ranges and tenants, and missed p99 on aged ones. All runs here use `bench run --aged` at the reference load, on four-core machines unless it says two.
Each figure is one run, as read and write p99 in ms. Sets of machines differ by more than any change below, so compare only within a table.

**The limit.** A node's share is 200 reads and 53 writes a second: about 35 MB/s and 160 synced copies. The *floor* is a program that sends only those messages, bytes and syncs.
It kept 1.1 cores busy where the product kept 2.2, and its own p99 ran from 29 to 93 ms between sets. So on most sets no code reaches 50 ms without avoiding the slow machines.

| Nodes, commit | Ranges | No job | Job | Floor | Calls a second, a node | Sweep, slowest and median |
|---|---|---|---|---|---|---|
| 20, a0fd4a8 | 144 | 53, 57 | 65, 70 | 31, 29; 36, 43 while sweeping | 1,727, of which Raft 1,046 | 279, 404 MB/s |
| 60, c9f57b1 | 1,093 | 90, 98 | 100, 110 | 47, 47 | 1,377 | 210, 548 MB/s |
| 60, 56040b2 | 113 | 68 to 623, below | | 64, 69; 64, 74 while sweeping | About 1,080 | |
| 150, 2494990 | 353 | 108, 119 | 119, 135 | No valid run | 1,124, of which Raft 426 | 41 to 204, 603 to 673 MB/s |

**A wrong guess:** I put the 1,093 ranges down to splitting by load. The default size was still 64 MiB. At 1 GiB there were 113, and a fifth fewer calls.

## One change at a time

On the third set, in this order, for 15 s each. The hosts took up to 2.4 cores from some machines meanwhile, which the unchanged phases show.

| Phase | p99 | Kept? |
|---|---|---|
| Unchanged | 111, 111 | |
| One chunk in flight for a request | 94, 94 | Within the noise |
| Hedge at the 90th percentile | 131, 125 | No |
| Unchanged | 303, 377 | |
| No gap between a leader's confirmations of reads | 209, 250 | No. Read p50 fell from 22 to 18.4 ms, for 120 more calls a second |
| A peer is slow at 1.5 times the others | 143, 164 | Yes |
| Unchanged | 573, 623 | |
| Control marks nodes whose own clients wait longest | 113, 135, then 86, 98 | Yes |
| All of them | 76, 92 | |
| Unchanged, twice | 86, 90 and 68, 68 | |

The two that were kept beat the unchanged phases before them. The last two, unchanged, did as well as any, so this is weak evidence.

Worker threads, on the first set: one gave 442, 492 for 0.94 cores; two 61, 66 for 1.04; four 86, 109 for 1.16, just after a restart.

## The profile

It is flat. Keyfall's workers have 20% of a machine's samples in user code and 9% in the kernel, and the tunnels about 10% beside their kernel workers. No one function stands out.
The tail follows the machines whose host is busy, and each of those also serves its own clients, which no choice of peer helps.

**Not built:** reading a row and its chunk in one round trip. The floor gave 22, 28 for that against 31, 29, and 42, 55 against 64, 69. It is the largest gain that is known and left.

## One machine, against 021fbf0

Alternating runs, release builds with no link-time optimisation. The round's checks cost as much as its savings gave.

| | 021fbf0 | 7ebecb3 |
|---|---|---|
| GET 4 KiB, a second | 20,681 / 20,500 / 19,377 | 19,124 / 17,869 / 16,491 |
| PUT 4 KiB | 6,340 / 6,630 / 6,446 | 6,490 / 6,008 / 5,749 |
| GET 128 KiB | 8,758 / 10,771 / 10,529 | 9,610 / 10,050 / 9,661 |
| PUT 128 KiB | 3,381 / 3,413 / 3,498 | 3,337 / 3,340 / 3,289 |
| CPU for a read, µs | 1,330 / 1,219 / 1,141 | 1,285 / 1,348 / 1,365 |
| CPU for a write, µs | 5,090 / 4,471 / 4,663 | 4,759 / 5,035 / 5,208 |
| An idle job on 4 GB, CPU-s | 23.5 / 23.9 / 22.6 | 23.6 / 25.2 / 23.9 |

Beside a job, 156868d's read p99 was 21 / 25 / 23 ms to 021fbf0's 29 / 29 / 26, and its write p99 113 / 74 / 82 to 70 / 56 / 102. The job took 21.6 / 19.0 / 19.8 s to 19.2 / 17.9 / 18.5.

Against 8a1b900, 5299351 took 1,333 / 1,357 / 2,054 µs for a read to its 1,363 / 1,463 / 1,460, and 5,354 / 5,156 / 7,261 for a write to its 6,208 / 6,488 / 6,588. The host withheld CPU in the third.

## A restart that went wrong

The first try at restarting all 155 nodes started each as soon as its killed process had lost its executable, and 111 found their port still taken. That is the script's fault.
But the rest, with most ranges out of quorum, each sent about 2,500 catalog reads and 1,700 writes a second. Retries for clients are bounded for each request, and not for the node.

## 150 machines of two cores

8ae8366, 266 ranges, with results from 149 machines. The floor kept 1.13 cores busy here, with p99 of 89, 93 and then 76, 78. The product kept 1.46 busy, the hosts took 0.28 more, and it could not keep up.
021fbf0 did not run on this set, so whether it would have is not known.

| Run | Served, reads and writes a second | Failed | p50 |
|---|---|---|---|
| 90 s, with a job from 25 s | 29,104 and 7,754 | 11%, all `SlowDown` | 2.1 s |
| 55 s; all 155 nodes killed at 8 s, and ready again 3 to 6 s later | 26,245 and 7,003 | 20% | 2.1 s |
| 65 s with a job, 96 requests always at work in place of 24; no profile in the build, just after a restart. Only 25 machines had finished | A half and a third of those machines' load | The rest, mostly timeouts | 7.3 s for reads |

After the restart a node made 891 to 923 calls a second, against 919 before it, and every object that was read back was right. Whether errors would end 5 s after a restart cannot be told on a set that fails requests anyway.

**A wrong guess:** with half a core seemingly idle, I took the gateway's limit of 24 for the bottleneck. With 96, catalog reads and writes rose from 270 to 850 a second, which are retries, and the cluster served far less.
So the limit is what keeps these machines serving, and it stays. The retries behind it need a bound for each node.

## 150 machines of four cores, after pair reads and relays

57ad437, guided by a profile of 7b39dc0. [Performance](../docs/performance.md) has the table. The earlier run was on another set, so the gain from 119, 135 to 51, 59 ms is not the code's alone.

| On the same machines | Read, write p99, ms | Busy cores |
|---|---|---|
| The floor, with shared rounds | 41, 39 | 1.26 |
| The floor, with pair reads | 29, 35 | 1.19 |
| Keyfall, no job | 34, 40 | 1.81 |
| The floor, with pair reads and a sweep of 450 MB/s | 39, 63 | 1.66 |
| Keyfall, sweeping at about 800 MB/s | 51, 59 | 2.59 |
| Keyfall, capped to 320 MB/s | 49, 58 | |

**A wrong guess:** that a slower sweep would buy the last 10 ms. At two fifths of the speed p99 hardly moved, though it had drifted up to 38, 49 with no job by then. So the default stays.
A run at 450 MB/s missed its start. What a job adds besides bytes is the custodian's two audit syncs for each read under the revoked key, which is the next suspect. It was not measured apart.

In that restart of all nodes, a node made 968 calls a second from ten seconds after it was ready, against 946 before. In those ten seconds it made about 1,250.
Ten seconds' p99 was 32, 38 before a key node froze; 33, 40 and 31, 37 while it was frozen; 32, 39 and 34, 40 while it was dead; and 30, 36 and 30, 37 while its disk was full. A dead process stood in for one that refuses at once.

## 300 and 995 machines of one core

Young clusters with 3,000 tenants, 31 reads and 8 writes a second on each node, and five nodes and control's leader killed during a job. Each run had its own set. The floor did not run on them.

| | Filling a new bucket | Errors at live nodes | Read, write p99 over the run | Jobs |
|---|---|---|---|---|
| 300, 6ded915 | No retry | 92, all in the first 14 s | 967, 1,081 ms | Five, of 8 to 35 s |
| 300, 5065c3e, with [relays](popular-chunks.md) | No retry | None | 508, 467 ms; 82, 102 in the best ten seconds | Five, of 7 to 35 s |
| 995, 3383ef1; results from 983 live nodes | One of 987 machines retried | 3.4 million, or 59% | Errors | Still sweeping after 70 s; done when asked, 95 s after the load |

On 995, all nodes were up within seconds, and errors began with the load, 40 s before the job. The median machine was 0.58 busy. A node sent 147 catalog reads and 88 writes a second, where 33 and 9 were due, and 42 probes.
The logged causes name the catalog, and a few ranges most: a replica that is not the leader, no answer, or no majority. The median write still took under 100 ms.

So it looks like a few hot ranges on one core each, which did not recover under the retries. With 199,000 objects one key has about 2,500 reads a second. That is by reading the logs' last lines; no profile of those nodes was taken, and there was one try.
Retries are bounded for each peer, but a thousand gateways at three a second each are still more than one core can refuse. To try next: space clients' unpaid tries by the cluster's size, as background ones are, and charge for the fresh round that begins every 4 s.

## One machine, after pair reads

Alternating runs, three of each. Each pair of columns had its own machine.

| | 021fbf0, plain | a5dd98a, profile-guided | 8a1b900, plain | 3383ef1, plain |
|---|---|---|---|---|
| GET 4 KiB, a second | 26,874 / 25,277 / 30,366 | 40,605 / 37,962 / 40,860 | 21,743 / 22,474 / 20,938 | 28,379 / 27,549 / 25,598 |
| PUT 4 KiB | 7,032 / 7,069 / 7,191 | 8,081 / 7,677 / 7,848 | 5,945 / 5,704 / 5,433 | 6,724 / 6,060 / 5,883 |
| GET 128 KiB | 11,505 / 12,201 / 12,191 | 14,031 / 14,306 / 14,840 | 11,273 / 10,565 / 9,963 | 11,839 / 10,373 / 10,401 |
| PUT 128 KiB | 3,531 / 3,549 / 3,531 | 3,916 / 3,375 / 3,609 | 3,141 / 2,955 / 2,803 | 3,451 / 2,909 / 2,785 |
| CPU for a read, µs | 1,304 / 1,152 / 1,238 | 962 / 1,012 / 841 | 1,389 / 1,306 / 1,302 | 1,158 / 1,316 / 1,259 |
| CPU for a write, µs | 4,702 / 4,305 / 4,726 | 4,404 / 4,327 / 3,891 | 6,075 / 5,966 / 6,676 | 4,790 / 5,221 / 4,944 |
| An idle job on 4 GB, s | 7.3 / 13.5 / 9.9 | 9.1 / 12.2 / 10.1 | 13.4 / 9.0 / 13.7 | 12.1 / 10.0 / 10.8 |
| Its CPU-s | 22.7 / 23.5 / 22.6 | 23.6 / 28.6 / 23.9 | 26.7 / 24.2 / 27.5 | 26.4 / 24.4 / 24.8 |

A read costs 78% of 021fbf0's, and a write 92%, against a goal of 60%. That gain is mostly the profile's, as both built with no link-time optimisation show:

| | 021fbf0 | 3383ef1 |
|---|---|---|
| GET 4 KiB, a second | 19,987 / 18,990 / 20,757 | 19,485 / 21,419 / 20,397 |
| PUT 4 KiB | 5,861 / 5,955 / 6,810 | 5,717 / 6,004 / 5,861 |
| GET 128 KiB | 8,962 / 9,962 / 10,113 | 10,000 / 10,028 / 10,120 |
| PUT 128 KiB | 3,243 / 3,154 / 3,431 | 3,144 / 3,037 / 3,149 |
| CPU for a read, µs | 1,508 / 1,339 / 1,469 | 1,331 / 1,359 / 1,328 |
| CPU for a write, µs | 5,459 / 5,010 / 5,298 | 5,789 / 5,478 / 5,402 |

## The sweep on twenty aged machines

The reference load, on twenty storage machines of four cores and three key nodes, with 11 to 14 GB of copies a node. The builds have no link-time optimisation, and lack pair reads and sealed heads.
Each row is one run, in this order, on the same machines. **In the last two rows the hosts took up to two cores from some of them.** No answer was wrong.

| Case | Job | Projection | Read, write p99 before | During | Worst 10 s | Slowest, median node |
|---|---|---|---|---|---|---|
| 1148666, two jobs | 19, 24 s | 23, 30 minutes | 43, 44 ms | 54, 52 ms | 61, 60 ms | 592, 757; 385, 829 MB/s |
| Short transfers, two jobs; one host took 0.8 cores | 32, 30 s | 38, 35 minutes | 47, 47 ms | 76, 78 ms | 86, 90 ms | 412, 803; 397, 682 MB/s |
| Short transfers | 23 s | 25 minutes | 41, 39 ms | 53, 55 ms | 56, 59 ms | 378, 725 MB/s |
| One disk capped to 400 MiB/s | 37 s | 40 minutes | 45, 46 ms | 59, 60 ms | 70, 68 ms | 375, 688 MB/s |
| That, after rebalancing; 18 machines' clients | 26 s | 27 minutes | | 56, 56 ms over the whole run | 65, 65 ms | 382, 709 MB/s |
| A node killed for 15 s | 54 s | 53 minutes | 123, 129 ms | 209, 229 ms | 295, 295 ms | 249, 601 MB/s |
| A node killed, evicted and rebuilt | 69 s | 69 minutes | 86, 86 ms | 121, 125 ms | 238, 242 ms | 209, 522 MB/s |

**The goals of 50 ms in every ten seconds, and of a slowest node within 1.3 times the median, are missed.** A job with a capped disk took 1.2 times as long after rebalancing, within the goal of 1.3.
The last two rows leave out the killed node's own clients. Of the others' requests, 372 and 189 got `SlowDown`.

## The sweep on one machine of eight cores

`keyfall bench run --objects 15000 --preload --reads 1100 --writes 295 --write-to new --duration 17s --job acme --job-after 3s`, with the scheduler of commit a5dd98a.
Five storage nodes, three key nodes and the load share eight cores and one disk. The job takes 5.0 to 7.3 s when idle.

| | Read, write p99 in the worst 10 s | The job |
|---|---|---|
| Three runs | 22, 31 / 41, 44 / 26, 51 ms | 13.9 / 13.4 / 14.3 s |
| 1148666, one run | 57, 119 ms | 14.8 s |
| Objects of 1 MiB, chosen uniformly and overwritten: 100 reads and 30 writes a second | 24, 36 ms | 14.6 s, and 8.1 when idle |
| Objects of 16 KiB, one hot and new names ascending: 750 reads and 250 writes | 26, 27 ms | 6.4 s, and 4.2 when idle |

**The goal of 30 ms in every ten seconds is missed,** at about half the idle speed. A job's first second is usually its worst.

An idle job on 4 GB (12 GB of copies) and six storage nodes, commit c396fed, on a machine of eight cores. The CPU is that of all nine processes, and includes reading back 1% of the objects.

| | Three runs |
|---|---|
| The job | 12.6 / 11.5 / 11.5 s |
| Its CPU for each logical GB | 4.5 / 3.9 / 4.5 s |

**The goal of 3 CPU-s a GB is missed.** The ciphers, the checksums and one copy alone take 2.15 ([journal](short-transfers.md)). The same job costs about 6 on the machine of 32 cores.
