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
[reads at followers](reads-at-followers.md) came later, and have not run on such machines.
