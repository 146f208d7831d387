# Where a job's time goes

**Question.** Before any more work on speed: on 150 machines, how far is a first job from what the disks allow, and is the rest lost to busy machines, to the slowest ones, or to waiting? One machine cannot say, since its nodes share one disk and have no hosts of their own.

**Answer.** The job took 3.8 times the limit, and its last 35 s were the tail. Machines were mostly waiting for their own disks, not for each other, the key nodes or the pace. The last ones had a disk that slowed to a tenth in mid-sweep, or a host that took half their cores.

## The run

One run of b179733b, in the default release profile, on 150 storage machines of four cores and five key machines of eight. A machine has 32 GiB of disk, so this is the full number of machines with a sixty-sixth of the bytes: 1,804 GB of the tenant's copies. The cluster was [aged](../docs/performance.md#measuring), had 3,000 tenants, and served the reference load. The job was its first, and began after 60 s of that load. `bench/phases.py` sampled each machine twice a second.

**This was a bad set of machines.** Their hosts took 15% of the cores on average, and up to 71%. An empty round trip took 126 ms at p99 with no job. The network runs through tunnels that use the machines' cores. No answer was wrong, and 52,955 objects read back.

**One machine's results were lost.** They were over the size that could be fetched, and the cluster was given back before that was seen. That machine had given the order, so the times of the revocation, the proof and the destruction are missing, and every figure is of the other 149. Its load tool reported no failure, which it would have for a job that did not end. In an [earlier run](final-runs-on-machines.md) the revocation took 0.2 s and the catalog's proof 0.9 s.

## The table

Times are in seconds from the order. "The floor" is a bare program that sends a request's messages and does its syncs, on the same machines in the same seconds.

| | Half | 90% | Last | Tail |
|---|---|---|---|---|
| **The limit:** all bytes, over the sum of all disks' rates in a plain copy | 23.5 | 23.5 | **23.5** | 0 |
| A plain copy of each machine's own share | 24.8 | 35.7 | 171 | 136 |
| The fence is stored, and the sweep has begun | 0.5 | 0.6 | 1.7 | 1.2 |
| **The sweep has ended** | 42.5 | 54.0 | **90** | **35** |
| The same, scaled to 40 TB, in minutes | 47 | 59 | 99 | 39 |

The plain copy ran on all machines at once, after the job and with no node running. It read, wrote, synced and unlinked the segments with direct transfers of 4 MiB, four files at a time. The median machine reached 519 MB/s, and the slowest 77. So the limit for 40 TB on this set is 26 minutes, and that leaves clients no disk.

| A machine's time, until it had ended or 90% had | Mean | Least | Most |
|---|---|---|---|
| **On disk:** a block was being read or written, or waited for that thread | 80% | 20% | 94% |
| On disk: only listing, creating, syncing or unlinking | 3% | 1% | 33% |
| **Computing:** only ciphers, or their wait for a core | 9% | 0% | 33% |
| **Waiting** for the pace | 5% | 0% | 22% |
| Waiting for the key nodes | 1% | 0% | 10% |
| None of those, as before the fence | 2% | 0% | 42% |
| Meanwhile: cores busy, and of that the node | 58%, 33% | 22%, 17% | 76%, 41% |
| Meanwhile: the device had a request | 67% | 36% | 88% |
| Meanwhile: **sending,** in MB/s, and of that moves and repair | 64, 9 | 21, 0 | 135, 62 |

A sweep sends nothing itself. Each key machine kept 0.8 to 1.3 of its eight cores busy.

| The last ones | Ended | Why |
|---|---|---|
| 3 machines | 82 to 90 | **A disk that slowed.** Each swept over 400 MB/s at first, and 10 to 80 for tens of seconds later. One then had a sync of over 10 s, and lost its lease. Two copied over 460 MB/s again afterwards |
| 4 | 61 to 80 | **A slow disk.** They swept 83 to 143 MB/s, and copied 77 to 291 |
| 3 | 62 to 83 | **A host that took 49 to 59% of the cores.** They swept 18 to 89 MB/s, and were last though they had only 1 to 7 GB |
| 5 | 54 to 59 | **More work:** 15 to 17 GB, against a median of 13.3. Three also sent 40 to 55 MB/s in moves and repair |

| Requests, in ms | Typical read, write | Slowest 1% | The floor's read, and its write with no leader: slowest 1% |
|---|---|---|---|
| No job, the last 10 s before it | 22, 29 | 262, 295 | 220, 155 |
| The job's first 10 s | 32, 38 | 279, 303 | 211, 198 |
| Its worst 10 s | 34, 50 | 606, 721 | 248, 309 |
| The same, at the 117 gateways whose hosts took under one core | 30, 45 | 139, 193 | Not taken apart |
| The load's first 10 s, which were worse | 26, 31 | 1,278, 1,278 | 235, 215 |

**17,077 requests failed, or 0.27%, all at six gateways.** Of those, 11,671 were at one whose host took 2.7 of its four cores, before the job as in it. Another 2,187 were at the one whose disk stood still.

## What follows

1. **It is the tail first.** Without it the job would take 2.3 times the limit. The slow machines changed during the job, so a choice at its start cannot find them. A slow disk's share of the tenant must move, while it goes on.
2. **Then the disk.** The median sweep ran at 474 MB/s in its second five seconds, and at 209 in its sixth, with a transfer under way nine tenths of the time throughout. The hosts probably cap the disks after a burst, so a plain copy of 25 s may flatter the limit. That was not shown. Clients' own reads and writes take a share too. Only fewer bytes help here, which is what coding is for.
3. **The device had no request for a third of the time,** though a transfer was under way for four fifths. A sweep keeps one read and one write at the disk, and each waits for a thread to be woken on a busy machine. Deeper queues could gain up to that third, at the clients' cost. They were not tried.
4. **Coordination costs little.** The pace and the key nodes together held machines up for 6% of the time.
5. **Clients' tail belongs to a few gateways,** which are starved of cores or whose own disk stands still.

The run took 140 core-hours.
