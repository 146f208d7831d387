# Short transfers, and one finish line

**Problem.** With one transfer of 5 ms in flight on each node, a job still took write p99 to 74-113 ms on one machine. On separate machines the slowest node swept at a third of the median or less,
and the fastest ran far ahead of it for nothing.

All figures are single runs of builds with no link-time optimisation, on virtual machines (Zen 5) whose disks serve one queue in turn and are mounted with `discard`. The disk's own speed drifted by almost two times within the hour.

## The limit

| For a GB of copies, in an idle job | CPU-s | Passes over the data |
|---|---|---|
| Open the old record, seal the new, open that | 0.36 | 3, in the cache |
| BLAKE3 and the CRC | 0.26 | 2, in the cache |
| Move the record to its place, which fetches it from memory | 0.09 | 1 |
| The kernel on the sweep's threads: 500 direct transfers of 4 MiB, and no page faults | 0.11 | None in the guest |
| All else on those threads | 0.11 | |
| All other threads of nine processes, of which about 0.15 is what they use with no job, and 0.12 the proof | 0.5 | |

So the passes alone cost 2.15 CPU-s a logical GB here, the whole 3.8 to 4.5, and none of the passes can go without a check going. **Nothing below made an idle job cheaper by more than the noise,** and 3 needs the rest to fall to two fifths.
The same pair of jobs took 10.8 and 9.5 CPU-s before, and 10.7 and 8.6 after.

The disk moves about 1.4 MB in a millisecond. By a count of its steps, a client's write waits for it about sixteen times in a row: the record, the inode and a flush, each behind the batch before it, and then the same for two Raft logs.
So a p99 of 30 ms allows about half a millisecond of queue on the disk, from all nodes together.

## One machine

Five nodes on eight cores, 6 GB of copies, 550 reads and 148 writes a second. Twice that load filled the cores at first, and hid every difference.

| Change | Read, write p99 during the job, ms | Kept? |
|---|---|---|
| Before | 37, 106; 52, 72; 50, 80 | |
| One thread of the usual priority for transfers; a segment freed 4 MiB at a time | 35, 61; 43, 63 | Yes |
| Transfers of 1.5 ms | 17, 30; 18, 49 | |
| Transfers of 0.5 ms, which is the least size | 15, 35; 13, 37 | |
| That, with a read and a write at once | 39, 72 | Yes. A disk with separate caps needs it: the model's sweep gets over 70% of the spare rate again, and had 38% |
| A least size of 128 or 64 KiB | 22, 49; 19, 39 | No |
| Waits counted as three times as long | 19, 35 | No: on a noisy host it would cut every node |
| Rests, until transfers take 1 ms | 46, 88; 47, 84 | No |
| Rests, from a limit of 0.4 ms that rises while clients are well | 23, 34; 36, 82 | No |
| Rests, with the limit fixed | 29, 90; 19, 45 | Yes |
| **A segment freed at the pace of the transfers, with the same rests** | 11, 14; 11, 20 | Yes |

The last spikes came every three seconds, when all nodes ended their segments together. Discarding 64 MiB stops the disk for 11 to 18 ms.

With those rests, of up to 3 ms, the job ran at a quarter of its idle speed. On a second machine, at the full 1,100 reads and 295 writes:

| Longest rest | The job; 5.0 to 7.3 s when idle | p99 during it, ms |
|---|---|---|
| 3 ms | 22.8 s | 39, 53 |
| 3 ms, but none while freeing | 21.3 s | 20, 37 |
| 1.5 ms, and half that while freeing | 15.5 s | 16, 20 |
| 1.2 ms | 15.3 s | 54, 52 |
| 0.75 ms | 11.9 s | 29, 35 |
| **That, and the smallest transfers from the start** | 13.9, 13.4, 14.3 s | 20, 31; 35, 43; 29, 44 |

The runs differ by as much as the rows, mostly in the job's first second, when p99 is 30 to 90 ms. I took large first transfers for the cause, and it is still there without them.

**Wrong guesses.** I judged a transfer against the quickest of the last hundred, which a lasting queue soon passes for. And I first let every node rest. On 20 machines of their own, healthy nodes then took their host's
delays for a queue, and fell to 67-190 MB/s for seconds at a time. No timing that I tried told the two apart, so a node rests only if another has its host name. Nodes on one machine with a disk each rest too, if their transfers are uneven.

## Twenty aged machines

Four cores each and 11 to 13 GB of copies, at the reference load. The figures are in [aged runs](aged-runs.md#the-sweep-on-twenty-aged-machines).

- **Short transfers gained nothing that shows here:** p99 was 54, 52 before and 53, 55 after, and the median node swept at 757 to 829 MB/s before and 725 after. The network and the hosts set the tail.
- **The slowest node was seldom the same twice,** and in four runs its host took 0.8 to 2 of its cores. Placement then moves groups off a node that is sound again. A job of 20 s is too short to judge by; one of 800 GB is not.
- **Those moves cost clients more than the job did:** p99 was 65 to 90 ms after a job, at 100 to 260 MB/s a node, and no wait for the disk showed it. Hence the ceiling of 64 MB/s, at which a full node's 27 GB for each target take seven minutes.
  The hosts had become too busy to measure what it gains.
- **A node that is ahead** first only counted its waits double. They were so short that it never slowed, so it keeps to half its peak instead. It is measured against the median and not the slowest: a stuck node must hold nobody, and placement needs the true speeds.
- **A node that is behind** bears eight times the waits, as others have its reads. Capped to 400 MiB/s, one swept at 351 to 391 MB/s throughout. Neither mark was measured by itself, as they need ten seconds of work left, and these jobs had twenty in all.

On ten machines of two cores, which could not carry the load with no job, the median node swept at 141 MB/s before and 152 after, and the slowest at 79 and 100. The time in transfers halved, since a thread of low priority that waits for a core no longer
passes for a slow disk. But those machines are short of cores, and a faster sweep would only take them from clients.
