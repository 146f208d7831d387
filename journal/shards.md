# Shards on the data path

How the store, the gateway and repair handle [coded chunks](coding.md). Three copies are the 1+2 case of each mechanism here.

## One shard of a chunk on a disk

A node can leave a group and return to another seat while it still has its old shards. The design's model lost data when the old shard passed for the new one.

| Option | Cost | Verdict |
|---|---|---|
| Key the index by shard number too | Every call of the store that names a chunk gains an argument, for a rare case | Not built |
| The target first hands its old shards over | Under 4+2 a drop needs all six members, so a move off a dead one would never begin | Deadlocks |
| One record for each chunk, which names its shard | Five spare bits of an entry, and 8 bytes for each leaf of 64 entries | Chosen |

`Store::has`, a summary and a confirmation count only the shard of the node's own seat. So the survey, fills and comparisons needed no new rule for it. The old shard still serves readers and rebuilds.

The new shard takes the old one's place, which is a drop. It is allowed if the witnesses and this node then have `safe` different shards, or as many as before, and never fewer than `needed`. A move's target [leaves out the member that it replaces](bugs/returning-node-refuses-its-shard.md). We considered also counting the source of the new shard among those before. Two nodes that have swapped seats would then wait for each other for good.

## Writes

A write needs five of six members under 3+3, and all six under 4+2. On machines, waiting for all six had given a p99 of 3 s beside a job.

- **A hedge at a quantile of all writes** would repeat a tenth of them, most of all when every disk is busy.
- **A fixed 20 ms** left up to a tenth of chunks uncoded in the model, which misses the target for space.
- **Chosen: late compared with the other members.** Once a majority has synced, the rest get 100 ms or twice that time. A busy cluster then codes everything, and one stalled disk costs a write about 100 ms. For copies the majority is already safe, so the rule never applies.

The next try shuns the late members, and takes copies if no coded group is left. The 100 ms and the thresholds of 64 and 128 KiB come from the model. They have not been tuned on machines.

### Members on trial

In a small cluster, two or three members of poor repute leave no group of 4+2, and copies stay copies.

| Option | Cost | Verdict |
|---|---|---|
| Ignore the marks | Each write waits 100 ms beside a node that does limp | No |
| Write shards and copies at once | Three times the bytes, when the cluster is weakest | No |
| Fall back to 3+3 | A second cohort in every cluster, and it too fails beside two slow nodes | No |
| Acknowledge five shards | It would not outlast two losses | Breaks P1 |
| Try such members, with little patience | One write in 2 s waits 10 ms more, or as long again as the others took | Chosen |

Up to three members may be on trial, and never a silent or sick one. One that fails gets no further trial from that gateway for 2 s.

What is left is inherent. A chunk gets copies while every group has a member that is down or truly slow. One such node does that only if it is alone in one of exactly six zones. Seven nodes in seven zones coded every chunk in the simulation, whichever was frozen. Two may do it in any small cluster, since few copysets leave out just that pair.

## Reads

The reply to a read does not name its shard. The gateway hashes the shard anyway, and finds its number in the list. So the call is unchanged, and a holder with the wrong number cannot mislead anyone.

A read asks one more holder than it needs. Taken simply, that has two costs:

- The first answers include parity in three reads of four under 3+3, and decoding costs 0.3 to 1.1 ms. So parity waits 1 to 3 ms for data shards that are on their way.
- A long download would fetch a third more bytes. So a gateway has at most 512 KiB of spare shards under way, and other reads rely on the hedge.

A holder that is being evicted cannot open its shard. The gateway's own node used to fetch from any such holder, but only if it lacked the chunk itself, which fails for shards. The gateway names the holder instead, as it already did for former members.

## Repair

Fills, comparisons, offers, mending and deputies all ask one peer for the chunks that it lists. If its record is this seat's shard, that is all. Otherwise `obtain.rs` asks further members until the shard can be decoded. A drain takes its bulk from the seat's old holder, and so decodes nothing.

A failed write leaves fewer shards than a read needs. A fill passes over a chunk that fewer than `needed` of its sources list: if a majority has answered, it was never acknowledged. With `needed` at one, that is the old rule for copies.

The shards that are left of a written-off chunk can never be safe, and would have held up a drain until the object was deleted. Such a shard goes once its seat's member has it.

## Measured

One run each, of an unoptimised build, with eight storage nodes as processes on a machine at a load of about 100. Only the space is to be trusted. The data was 96 objects of 1 MiB and one of 64 MiB, and no chunk fell back to copies.

| | Copies | 3+3 | 4+2 |
|---|---|---|---|
| Space, in times the data | 3.012 | 2.015 | 1.523 |
| The same after a job | 3.001 | 2.003 | 1.503 |
| PUT of 64 MiB, s | 0.68 | 0.62 | 0.73 |
| GET of 64 MiB, s | 0.32 | 0.40 | 0.37 |
| Median GET of 1 MiB, ms | 19.9 | 18.1 | 36.1 |
| The same with two nodes killed | 15.0 | 20.7 | 28.4 |

## Measured in release builds

`bench/coding` ran three times on f3ca9c4c, without link-time optimisation, on 32 quiet cores and one disk that nine nodes shared. Slashes separate runs, and times are in ms. No request failed, and no answer was wrong.

| 1,500 objects of 1 MiB | Copies | 3+3 | 4+2 | Target |
|---|---|---|---|---|
| Space, in times the data | 3.00 | 2.00 | 1.50 | 2.05 and 1.55: met |
| An idle job | 4,088 / 4,429 / 4,893 | 3,193 / 3,560 / 3,775 | 2,789 / 2,978 / 2,855 | |
| Its median, against copies | | 0.80 | 0.64 | 0.72 and 0.55: **missed** |
| One large PUT | 885 / 836 / 885 | 819 / 852 / 786 | 786 / 786 / 754 | No slower: met by the medians |
| One large GET | 385 / 426 / 451 | 344 / 377 / 369 | 369 / 344 / 344 | No slower: met |
| Median read | 6.4 / 6.3 / 6.8 | 6.0 / 6.3 / 6.1 | 6.0 / 5.9 / 5.8 | |
| With two nodes dead | 6.5 / 6.1 / 6.1 | 7.9 / 7.6 / 7.6 | 7.8 / 7.4 / 7.0 | Under twice: met |
| Read p99 | 12 / 13 / 12 | 11 / 13 / 12 | 12 / 11 / 11 | |
| Write p99 | 15 / 20 / 20 | 23 / 19 / 19 | 20 / 18 / 17 | Up by under a tenth: met in two runs |
| Write p99 with two dead | 78 / 19 / 18 | 27 / 19 / 20 | 22 / 27 / 20 | |

| 12,000 objects of the reference mix | Copies | 3+3 | 4+2 |
|---|---|---|---|
| Space, in times the data | 3.02 | 2.14 | 1.90 |
| An idle job | 3,989 / 4,633 / 4,954 | 3,482 / 3,782 / 3,783 | 3,296 / 3,492 / 3,417 |
| Its median, against copies | | 0.82 | 0.74 |
| One large PUT | 885 / 852 / 852 | 852 / 868 / 786 | 737 / 770 / 754 |
| One large GET | 442 / 442 / 426 | 360 / 385 / 369 | 344 / 352 / 344 |
| Median read | 3.1 / 3.1 / 3.1 | 3.3 / 3.6 / 3.1 | 3.1 / 3.1 / 3.1 |
| With two nodes dead | 3.1 / 3.5 / 2.8 | 3.3 / 3.4 / 3.1 | 2.9 / 2.9 / 3.0 |
| Read p99 | 14 / 10 / 10 | 15 / 41 / 13 | 14 / 24 / 14 |
| Write p99 | 19 / 17 / 16 | 23 / 42 / 19 | 17 / 35 / 20 |
| Write p99 with two dead | 82 / 117 / 13 | 17 / 16 / 15 | 14 / 15 / 16 |

- **The job's miss.** The three medians lie near a line: 1.4 s, plus 1.0 s for each copy's worth of bytes. So a cost that no code shrinks is a third of so short a job. Longer jobs [meet the targets](#a-job-on-disks-of-limited-speed).
- **The mix saves less,** since chunks under the thresholds stay copies.
- **In the mix, 3+3 raised write p99 by 15% or more in every run.** A default needs under a tenth. The loads lasted only 6 s, and no other threshold was tried.
- The two dead nodes are of nine, so only some reads lacked two members.

## A job on disks of limited speed

`CODE=… NODES=9 OBJECT_KIB=1024 MB_PER_S=10 MB_PER_NODE=420 OTHER_TENANTS=1 bench/jobs plain` ran three times on a release build of e873cc1c. The three clusters of a run shared eight cores, and each disk had its own limit.

| 1,201 objects of 1 MiB | Copies | 3+3 | 4+2 |
|---|---|---|---|
| An idle job, s | 49.2 / 48.0 / 47.2 | 33.0 / 32.0 / 33.7 | 24.8 / 25.7 / 25.9 |
| A plain copy of the fullest disk's share, s | 46.9 / 45.6 / 44.4 | 30.5 / 29.9 / 31.7 | 22.4 / 23.2 / 23.7 |
| The job against copies | | 0.67 / 0.67 / 0.71 | 0.50 / 0.54 / 0.55 |
| By the medians, and the target | | 0.69 of 0.72 | 0.54 of 0.55 |

Every job took 2.0 to 2.8 s longer than its plain copy, whatever the code. So nothing is out of proportion to the bytes, and nothing was changed. The earlier miss was a fixed cost in a job of 4 s.

## What is left

- A shard whose writer computed it wrongly is listed, but [can never be rebuilt](bugs/miscomputed-shard.md). Under 4+2 its loss blocks a proof until the object is written again.
- A slow disk gets no relief under 4+2. Its member could drop a shard only on its deputy's word. Fills count only members, so two further losses would make an acknowledged chunk look like a failed write.
- A fill that passes over a silent member beside two dead ones ends in doubt with nothing decoded. That loses nothing, and to wait would mark its target as failing and stop that node's other moves.
- A rebuild unwraps the data key of each source, though the sources mostly share one.
