# Hard disks

**Problem.** The scheduler shrinks transfers that are slow. On a disk that seeks, all are, so they stayed at 256 KiB, and a node rewrote 6 to 13 MB/s. Six hours needs 37.

No real hard disk was at hand. The model is a FUSE file system with one arm, 8 ms seeks and 150 MB/s, under six nodes. A second form puts ext4 on a loop device on that arm.
Rates are over the whole job, with 0.15 to 0.8 GB a node. They are single runs at a load of 100 to 200 on 32 cores, which alone moved them by almost two times. The new builds were debug builds.

## Telling a hard disk

| Option | |
|---|---|
| The kernel's `rotational` flag | Not built. Virtual disks often set it wrongly |
| The time of the usual transfers | Not built. A cap or a neighbour's queue looks the same, and long transfers would then keep that queue long |
| **A small read somewhere, and then the next block** | Only a seek makes the first slow and the second quick |

It found 8 to 12 ms on idle nodes, up to 20 beside clients, and no seek in the model without any. A disk is measured only after a transfer that was slow enough to have had a seek, and ever less often while the finding stays.

## Each change

| MB/s a node; clients are 10 reads and 3 writes a second for each | Model | Plain copy | Idle | Beside clients |
|---|---|---|---|---|
| Before | Arm | 30 to 42 | 11, 13 | 8, 7 |
| | ext4 | | 8 | 6 |
| Transfers of 4 MiB, reads and writes on one thread, and eight times the patience | Arm | 26 to 41 | 19, 23 | 19, 17 |
| | ext4 | 40 to 49 | 33 | 22 |
| One output at a time, so four blocks share a seek | Arm | 38 to 41 | 25 | 21 |
| | ext4 | 39 to 43 | 34, 30 | 20 |
| | ext4, catalog on flash | | 23 | 16 |
| Rests after a wait of half a second | ext4, catalog on flash | | 40 | 21 |
| | Arm, catalog on flash | 45 to 51 | 43 | 32 |

The plain copy is `dd` on the same disk beside the idle node, direct in 4 MiB and through the cache. A perfect one would reach 75.

- **37 MB/s beside that load is missed.** With the catalog on the same arm, the clients alone kept it 35 to 50% busy. With it on flash, 37 was reached at a third of the load.
- **Four blocks in a row show in the trace, but gained nothing clear.** An idle node syncs five superblocks a second, and on ext4 each takes several seeks that break the run.
- **Long transfers alone buried clients on ext4.** A write goes to the disk about ten times, each behind a transfer. At 25 reads and 7 writes a second, writes took 6 to 9 s and one failed. With the rests they took 0.16 to 0.47 s, and the job kept 20 MB/s. The machine's load had halved between those runs. The old code gave 0.34 to 0.56 s, and 6 MB/s.
- **The first model charged a seek for cached reads of superblocks,** 20 a second. The later runs on the arm, and the second figure of "before", leave those out. On ext4, all but the first two runs also let the pieces of one transfer follow without a gap.

Without seeks, old and new ran side by side. Idle, they gave 58 and 60, then 66 and 68. Beside clients they gave 51 and 47, then 59 and 62. An earlier pair, run in turn, gave 51 and 50 idle but 53 and 27 beside clients, whose requests were twice as slow in the new build's run even before its job.

Fills and repairs still read one record at a time.

## Where the arm's time goes

One more run traced the arm, with the catalog on flash and 776 MB a node. The build was optimised, and the load was 260 to 350. The whole job gave 38 MB/s when idle, and 26 beside 10 reads and 3 writes a second.

| Share of the time, in the middle of the job | Idle, 44 MB/s | Beside clients, 29 MB/s |
|---|---|---|
| The sweep's bytes | 59% | 39% |
| The sweep's seeks | 13% | 22% |
| Clients, syncs and other small transfers | 8% | 24% |
| Nothing | 20% | 15% |

Each of about 27 small transfers a second costs two seeks, since the sweep must then return. So an arm that was never unused would give about 40 MB/s, and a short job loses an eighth of that to its start and end.
The unused time is probably the starved cores', but that was not shown. Longer transfers would not help, because clients cut in between their pieces.
Fewer seeks would take holding clients back to serve them in batches, or fewer syncs. Neither was tried, and **37 MB/s beside that load is still missed.**
