# The last runs on many machines before 0.2

**Questions.** One machine has no hosts, tunnels or virtual disks of its own, so it cannot answer these.

1. On [150 machines](hundred-and-fifty-machines.md) a job slowed every round trip, even those that touch no disk. Do shorter transfers, or ciphers that give way, lessen that? Twenty machines should show it.
2. What are a first job's time and p99 on the final code, beside 8b37ca8 on the same 150 machines, also with uniform keys and with failed nodes?

## Question 1: no switch lessened it

Twenty storage machines ran the trial build c291e94d under the reference load, with no allowance and no relief. Each switch was on for two phases of 7 s. The hosts drifted by more than any switch gained, so each row also has the time of an empty round trip. Pairs are p50 and p99, in ms.

| No job | Round trip | Commit | Raft calls a second |
|---|---|---|---|
| Unchanged, five phases | 4.3, 53 | 10.3, 57 | 215 |
| Spare followers always rest | 3.9, 38 | 10.3, 47 | 156 |
| They never wait | 4.0, 50 | 8.8, 47 | 236 |
| TCP delays its acknowledgements | 4.1, 46 | 9.6, 46 | 213 |
| Reno in place of BBR | 4.0, 48 | 9.3, 48 | 214 |

Against phases with the same round trip, resting spares cost 1.1 ms. Spares that never wait gained about 0.35 ms, for a tenth more calls.

| Jobs back to back | MB/s swept | Round trip | Chunk write | Commit |
|---|---|---|---|---|
| Unchanged, 13 phases | 251 | 4.5, 42 | 9.4, 46 | 13.9, 54 |
| Transfers of at most 384 KiB | 234 | 4.8, 30 | 8.8, 37 | 13.0, 48 |
| Of at most 1 MiB | 101 | 3.9, 24 | 7.7, 33 | 11.2, 44 |
| Ciphers run as `SCHED_IDLE` | 257 | 4.5, 30 | 9.1, 39 | 13.6, 47 |
| That, and 384 KiB | 157 | 3.9, 38 | 7.2, 41 | 10.9, 48 |
| Ciphers yield after each 128 KiB | 239 | 4.5, 68 | 9.7, 71 | 13.6, 85 |
| Reno | 251 | 4.4, 47 | 10.1, 49 | 14.2, 57 |

The two rows with low rates had a phase between jobs, and show nothing. Transfers of 384 KiB may take 1.5 ms off a write. But each job fell from about 450 to 220 MB/s by itself, so their cost to the sweep is unknown, and they were not kept.
In that slow state a copy's sync took 6 ms, not 3.4. The hosts probably cap the disks. Pacing overlooks waits that short, and staying just under such a cap was not tried.

The gap to 8b37ca8 [lay elsewhere](writes-beside-a-job.md).
