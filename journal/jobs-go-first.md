# Jobs go first at the disk

## The problem

[Deputies](deputies.md) let a job end without a dead node's rebuild, but three targets were still missed. All three were traced this time, by sampling each disk's counters four times a second and by `strace` of one node.

- **A dead node cost 1.8 times.** The busiest disk read 205 MB during the job, of which about 90 were its sweep's. The job ended within a second of the whole rebuild, in three runs of three. A share's reads had no rank over other tenants' at their source.
- **A tiny job took 7 s beside a mass job.** A block was 4 MB whatever the disk, which is a second at 4 MB/s, and four were under way. The tiny job's reads, writes and unlink each queued behind them. Its dozen small syncs and reads take no turn at all, and each waited about 100 ms behind a transfer.
- **A job with no fault lost 3 s.** The disk only read during an output's first block and only wrote during its last, so each output cost a second. Polls, the pace and the proof's stagger cost nothing that showed: the proof and the certificate took 110 to 135 ms.

## The options

| For moves | Why not, or why |
|---|---|
| A lower weight | By reading: a job has at most four blocks under way, so it seldom has one waiting. Moves would take each free turn, whatever their weight |
| Stop them during a job | Control aborts a move that makes no progress, and jobs can follow each other for days |
| Let the source tell a move by the view | It cannot tell a share or a mend from the rest of a fill |
| **The target marks each fetch, and marked work earns its turns** | One flag in a call. It replaces the target's own rule of one fetch a second |

## The mechanism

- **Moves yield.** A fill's reads, decoding and writes are in the class `move`. While a sweep rewrites, or a share, a mend or a catch-up is at the disk, moves get one byte for seven, and one turn a second at least.
- **Redundancy has three guards.** A fill does not yield if one more loss would cost data, which is asked for each batch. Nothing yields to a routine job, or to one under a limit. And a disk holds one rebuild back for an hour at most.
- **A source ends a move's reply after 2 s,** with the copies that it has read. Otherwise the calls would time out on a slow disk.
- **A block takes about 50 ms** beyond the disk's latency, by the mean of the last transfers, within 256 KiB and 4 MiB. An idle disk without clients begins with small ones. Above 84 MB/s, and on a hard disk, blocks end up as large as before.
- **A small order has a head start.** From the view that brings it until it ends, larger jobs get no block and moves yield. That lasts 5 s at most, and all head starts together get half of the time. An order is small with up to eight jobs and 16 MiB on that disk. Jobs with a deadline still go before it.
- **An urgent job keeps its lead between its blocks.** Before, others took all four places whenever both of its blocks ended together.
- **A small job measures no seeks,** and a measurement that shows nothing ends after half a second.

## What was measured

`MB_PER_S=4 MB_PER_NODE=80 bench/jobs`, 30 nodes, three copies, release builds without link-time optimisation. Before is e873cc1c. A star marks a run on cores that other work kept at a load of 60 to 200, and the others had eight cores to themselves. The builds did not strictly take turns. The head start was 3 s in these runs. In the last row, three other tenants' jobs began 3 s before one with `--deadline`.

| Seconds | Before | After | Target |
|---|---|---|---|
| A plain copy | 23.0 / 23.8* | 22.4 / 22.6* | |
| No fault | 26.0 / 27.6* / 26.5 | 23.4 / 24.4* / 23.4* / 23.9 | 1.15 times that: met, at 1.04 and 1.08 |
| One node dead | 51.6 / 48.2* / 41.4 | 29.0 / 31.6* / 30.2* / 29.1 | 1.5 times no fault: met, at 1.22 to 1.35 |
| The end of its whole rebuild | 52.2 / 48.3* / 41.5 | 48.3 / 49.7* / 48.2* / 41.7 | |
| One disk five times slower | 30 to 41 | 27.0* | Twice: met |
| A tiny job alone | 0.3 / 0.7* / 0.3 | 0.2 / 0.7* / 1.0* / 0.3 | |
| Beside a mass job | 7.5 / 7.1* / 7.0 | 0.7 / 1.5* / 1.1* / 0.7 | Three times alone: narrowly met on quiet cores, at 0.69 for 0.24 and 0.73 for 0.32 |
| The same, with a deadline | 6.9 / 5.9* / 4.9 | 0.7 / 1.0* / 0.9* / 0.7 | |
| An urgent job beside three large ones | 40.9* / 41.5 | 27.2 / 29.4* / 28.5* / 28.3 | Eight sevenths of no fault are 26.7 |

The third dead node was the second in its cluster, which then had 29 nodes.

Under 3+3, in one run each on busy cores, no fault took 18.0 s before and 16.7 after. A dead node took 57.4 and 23.4, which is 1.40 times. Its whole rebuild ended after 60 and 53 s.

| One change left out, on busy cores | With all | Without it |
|---|---|---|
| Moves yield: a dead node | 29.0 to 31.6 | 48.0 |
| Short blocks: no fault | 23.4 to 24.4 | 27.5 |
| Short blocks: the tiny job, and with a deadline | 0.7 to 1.5, 0.7 to 1.0 | 6.5, 5.4 |
| The head start: the same | | 2.6 and 1.7, 1.2 and 1.7 |
| The lead between blocks: the urgent job, on quiet cores | 27.2, 28.3 | 30.3 |

What is left of the tiny job's wait is the four blocks that are under way, which take 0.3 to 0.5 s at the least size.

**What it costs the rebuild.** The whole rebuild ended about when it did before, since its busiest disk has the same work in another order. But a group whose sources had time to spare ends later, by up to the job's length. Where the cores or the network bound a rebuild, it loses the difference to an eighth of the disk. For a 35-minute job on 500 MB/s beside a rebuild of 128 MB/s, that is 18 minutes more on two copies.

## At 150 nodes of 8 TB

This is arithmetic for three copies and a share of 800 GB a node, with the ratios above: 1.06 for no fault, 1.3 for a dead node and 1.15 for a slow disk.

| Minutes, if a node reads and writes | 250 MB/s | 500 MB/s | 1 GB/s |
|---|---|---|---|
| A plain copy | 53 | 27 | 13 |
| No fault | 57 | 28 | 14 |
| A dead node, evicted at once | 73 | 37 | 18 |
| **Later by** | **17** | **8** | **4** |
| A slow disk | 65 | 33 | 16 |

- Bytes give the same. The busiest partner sends 15% of the dead node's share, so it reads 920 GB for the job. With the moves' eighth that is 1,051 GB, or 1.31 times a plain copy.
- So the aim of 20 minutes holds from about 210 MB/s a node. It needed 610.
- Those 120 GB take 16 minutes at 128 MB/s, which is what four busy cores leave to copying. If the eviction begins only after the default 10 minutes, the job takes 26 at least, which is 12 later at 1 GB/s.
- Under 3+3 the share is two thirds, and the one ratio is 1.40. That makes it 15, 8 and 4 minutes later.
- The survey adds about 80 s to every case.
- A tiny job waits for four blocks of at most 50 ms each, whatever the size of a node.

## What failed

- **Small first blocks beside clients.** The model of a disk that is capped by periods then had a p99 of 42 ms, against its limit of 40. The rate already keeps those blocks small, so only a disk without clients begins so.
- **Making blocks small as the first turn is asked for.** Two blocks were laid out by then. The speed is forgotten when the work ends.
- **Leaving larger jobs their eighth in a head start.** With that and the fault above, the tiny job took 2.7 s.
- **A move that waits may bring a chunk that a share has brought meanwhile.** The simulation found the shard stored twice. A repair asks again after its turn, one at a time for each chunk.
- **A head start of 3 s.** Where every read in the segments' folder took 200 ms, a tiny job beside a dead node took 2 to 6 s. The rebuild then ran at full pace for the rest, and 0.25 to 0.52 of it was done at the certificate. With 5 s it was 0.25, 0.27 and 0.34. But that build was unoptimised, and had the new default code, so the two are not alike.

## A disk that is slow to answer

Short blocks at first took latency for a lack of bandwidth. Where every read took 100 ms, they stayed at 256 KiB, which holds one object of 128 KiB with its header. A job then took 2.3 times as long as before.

A larger least block would have doubled the tiny job's wait on a capped disk. But the measurement of seeks already times small reads, with no other transfer at the disk, and a cap on bytes lets some of those through at once. So the quickest of them is the disk's latency, if it is 2 ms or more. The pace leaves that out of a block's 50 ms, and out of the 20 ms that a transfer may take without clients. Beside clients the limit for a transfer is as it was.

| Seconds | Blocks of 4 MiB | Short blocks | Without the latency |
|---|---|---|---|
| Five nodes with reads of 100 ms: a job on 1,800 objects | 82 / 83 | 188 / 189 | 18.7 / 18.4 |
| The refill of a node beside it | 54 / 58 | 121 / 195 | 40 / 48 |
| 4 MB/s: no fault | 26.0 / 26.5 | 23.4 / 23.9 | 24.1, for a plain copy of 22.9 |
| 4 MB/s: a tiny job beside a mass job | 7.5 / 7.0 | 0.5 / 0.5 | 1.1 / 0.7 / 0.6 |
| Ten of them in a row: the median, and the range | | 0.7, 0.5 to 1.1 | 0.75, 0.5 to 1.6 |

In the last row both builds had transfers of 256 to 440 KiB on all 30 nodes, so no capped disk passed for one with a long latency. In simulated time, `a_disk_that_is_slow_to_answer_gets_large_blocks_and_a_capped_one_does_not` gave 1.24 MB/s before the change, and asks for 10.

## A rolled-back node beside a dead one

A tiny job waited 47 s with `node-down`, before these changes too. The rolled-back node counts as a new disk, so the groups that it shares with the dead one have one witness. The dead disk cannot be excused then, and the new one cannot refill. A move from fewer than a majority first waits out a restart, which is a tenth of `evict_after` (`Outages::has_sources`), even if an operator has evicted the node.

The job went on 59 s after the eviction, and 36 s after it with `evict_after` at six minutes. The wait stays, since the dead node may have acknowledged writes that the last witness lacks. By reading, `node abandon` skips it.

## Limits

- If a cap comes into force in the middle of work, the blocks that are laid out are still large. A tiny job once took 6.3 s for that reason.
- A small job measures no latency. Unless other work has, it reads a disk that is slow to answer in the least blocks, for up to 16 MiB.
- Until the format is 7, a source does not learn that a fetch is a move's.
- A growth that goes on for days uses up its hour, and then shares equally with jobs.

## The time left

A node reports one rate for all its sweeps, and `status` gave all of it to each job. Beside nine others, the time left was a tenth of the truth. Control now shares the rate out as the lanes do: orders get equal parts, and a more urgent one seven turns for one. It sees a node's 32 largest sweeps only. A relieved node's time is still that of its plan.
