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
