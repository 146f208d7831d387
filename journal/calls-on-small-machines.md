# Calls, not bytes, fill a small machine

**Problem.** The first run on twelve 2-core machines, at a node's share of the reference load (220 reads and 59 writes a
second) and with no job, had a median of 113 ms and a p99 of 885 ms. The same load had been easy on one large machine.

**How we knew.** A bare echo program on the same machines took 600 transfers of 133 KB a second with p99 at 9-16 ms and a
core to spare, but 2,400 round trips of 200 bytes a second already had p99 at 13-23 ms. A small round trip cost about
450 us of CPU, most of it in the network's tunnels and in waking threads. Once a guest used about 1.5 of its 2 cores,
stolen time appeared and latency collapsed. A write then cost eight Raft calls, and a hedge after a fixed 8 ms added more
just when the machine was short.

Each row is one run of 15-35 s with skewed reads, and keeps the changes above it unless it lost.

| Change | Read p50 | Read p99 | Kept |
|---|---|---|---|
| None (writes over existing names) | 113 ms | 885 ms | |
| One runtime thread, and no purging of freed memory | 143 | 1,081 | No |
| No commit notices; appends and confirmations to just a quorum, the rest every 100 ms; busy read rounds up to 10 ms apart; hedges at four times the usual latency. Writes go to new names from here on | 48 | 803 | Yes |
| Direct I/O for large appends; small applies on the async thread; leaders evened by load | 34 | 385 | Yes |
| The node at a lower priority than the tunnels | 27 | 336 | No |
| Link-time optimisation; a slow machine gives up busy ranges, and is read from last | 19 | 82 | Yes |

The last row mixes two changes, and the machines' own speed drifted between runs, so its gain cannot be divided.

## Wrong guesses

- *The network is out of bandwidth.* A node moved 37 MB/s each way, and the echo program moved 80.
- *Large objects block small ones.* With every object at 133 KB, p99 was 500 ms while one machine was saturated. Only
  after that was mended did size matter: 57 ms against 82. A body now keeps one chunk in flight while p99 is over 25 ms;
  that change was not measured by itself.
- *The tail is spread over the cluster.* Eleven machines had 35-80% of a core idle and one had 10%. Every client waited on
  that one's ranges and chunks.
- *What holds on twelve machines holds on 150.* There, a node that led no range at all had only 33-67% of a core idle. A
  node talks to 149 peers instead of 11, so nothing shares a call, and its cache holds a smaller part of the data (140
  remote reads a second against 85).

## What is left

A node still makes about 900 calls a second: 200 catalog reads, 55 catalog writes, 330 Raft calls, 165 copies, 85 chunk
reads and 60 unwraps. The process takes half a core for them, the tunnels as much again, and no symbol has over 3% of the
profile. Untried: passing a fresh chunk's data key along with it. [Local copies](local-copies.md) and
[reads at followers](reads-at-followers.md) came later.

## 150 machines again

With those, jemalloc and [a pacer that judges only its own node](pacing.md), e0715f7 finishes a job under the reference load, where the
earlier build stayed at 14 to 23 MB/s. [The figures](../docs/performance.md) show two bottlenecks next.

| At the reference load, hundredths of a core | Least | Median | Most |
|---|---|---|---|
| The node | 40 | 58 | 67 |
| The tunnels' own process, without the kernel's share | 21 | 25 | 27 |
| Stolen by the host | 1 | 13 | 37 |
| Idle | 12 | 46 | 88 |

- **Leaders are uneven.** At the end of that run 53 nodes led under 40 requests a second, the median node 198, and the busiest 1,597.
  A range can be handed only to its own five voters, so idle nodes elsewhere get nothing. Moving replicas by load is untried.
- **The slowest node is four or five times slower than the median.** At half the load the median node swept at over 500 MB/s, more than the goal
  asks, and the slowest at 112 to 148. The eight that took longest had 58 to 68 hundredths of a core idle and 4 to 18 stolen, against 91 and 1
  for the median, and they led little. So they are slow machines. [Sparing them](sparing-busy-nodes.md) came later.

The runs of 8d1fb0a, for comparison:

| Nodes, load | Read, write p99 during a job | Worst 10 s | Sweep |
|---|---|---|---|
| 150, reference | 623, 606 ms | 2,753 ms | 14 MB/s on the slowest node, median 23; unfinished after 200 s |
| 150, a quarter | 38, 38 ms | 160 ms, in the survey | 7.6 GB a node in 74 s |
| 12, reference, no job | 82, 82 ms | 107 ms | |
| 12, half | 48, 48 ms | 59 ms | 83 MB/s on the slowest, median 132 |
| 12, reference, uniform reads | 180, 143 ms | 213 ms | 23 MB/s |
| 12, reference, two nodes killed | 113, 104 ms | 135 ms | 23 MB/s |
| 12, half, one node evicted | 52, 52 ms | 119 ms | 4.8 GB a node in 73 s |

On twelve nodes the new pacer buys its speed with latency: the eviction's p99 doubled, and it was no faster.
