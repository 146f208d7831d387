# The last runs on many machines before 0.2

**Questions.** One machine has no hosts, tunnels or virtual disks of its own, so it cannot answer these.

1. On [150 machines](hundred-and-fifty-machines.md) a job slowed every round trip, even those that touch no disk. Do shorter transfers, or ciphers that give way, lessen that? Twenty machines should show it.
2. What are a first job's time and p99 on the final code, beside 8b37ca8 on the same 150 machines, also with uniform keys and with failed nodes?

## Question 1: no switch lessened it

Twenty storage machines ran the trial build of 59aa2105 with the switches of 3764cd7a, under the reference load, with no allowance and no relief. Each switch was on for two phases of 7 s. The hosts drifted by more than any switch gained, so each row also has the time of an empty round trip. Pairs are p50 and p99, in ms.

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

On those twenty machines, 8b37ca8's first job took 51 s, against 56 s for the trial build with its switches changing. A plain copy of the segments, with no load, ran at 327 to 819 MB/s.

## Question 2: the goal is missed, with no gain during a job

[The page of tables](tables-of-0.2.md#150-aged-machines) has the table. The build was 147944e1 with trial switches that were all off. The set had just run [300 million chunks](three-hundred-million.md).
Three machines were marked as limping after the first job, and the worst host took 2.4 of a machine's four cores.

| Seconds into the first job | Median node's sweep, MB/s | Mean of moves, MB/s a node | Most left on a node at the end |
|---|---|---|---|
| 5 to 15 | 704 | 0 | 12.8 GB |
| 15 to 25 | 383 | 23 | 8.9 GB |
| 25 to 35 | 0 | 37 | 1.9 GB |
| 35 to 45 | 0 | 6 | 0 |

- Half the nodes had finished within 25 s, and the rest of the time went to the stragglers. At least one swept nothing from second 5 to 15, for a reason that was not found. 8b37ca8's slowest node averaged 181 MB/s.
- **The prediction for [patient relief](writes-beside-a-job.md) was only partly right.** It was moves under 10 MB/s a node, and writes 4 to 5 ms quicker. The gap to 8b37ca8's median write fell from 6 ms to 3, on another set. Relief has still shortened no job on machines.
- The new read is quicker with no job: 12 ms against 18 at the median, and 56 against 72 at p99. A node then used 0.90 cores against 0.83.
- The plain copy was `dd` with direct transfers of 4 MiB, four files at once, on all machines together. Three of 149 were under the 444 MB/s that 30 minutes need.
- In the second and third runs, about five machines began their load 12 s late. The second job outlasted the others' load by 2 s.
- One machine was lost as 8b37ca8's preload ended. It was evicted and rebuilt before that run.

**One run was wasted.** A machine was lost as the cluster was founded, which [stopped some ranges](bugs/node-lost-at-the-founding.md). Half the preloads failed, and I had already queued the load, whose reads of unwritten objects then counted as wrong.
That cost about 180 core-hours, and left too few for another try at 995 machines.
