# One finish line, and relief of stragglers

**Problem.** On 150 machines the median node swept at about 640 MB/s, which is 21 minutes for 800 GB. The slowest swept at 46 to 284, so the first job projected to 57.
Each node saw only its own disk's waits, so most hurried and then idled. Shares that followed speed helped only the next job, and the slowest node was [seldom the same twice](short-transfers.md).

**Chosen.** The rules were an allowance with each lease, steered by all clients' waits, and moves off the nodes that will miss the line. The mark `ahead`, the marking by clients' p90 and shares by speed are gone.
The mark `behind` stays, since peers and fills need to know whom to avoid. **None of this had run on separate machines when this was written.** [Those runs](hundred-and-fifty-machines.md) showed the model's cost of gaps to be wrong, and both it and the rules have changed since these tables.
The allowance and relief's cost model were [later deleted](less-tuning.md), and `job_options` prints only the columns without pacing.

## The model

`cargo run --release -p keyfall-control --example job_options` runs control's real state and decisions over 150 nodes whose bytes flow like a liquid. It takes four minutes, and leaves out the proof.

Only the median and the range of the slowest were measured. The rest is assumed:

- 1.5% of the nodes sweep at 46 to 284 MB/s, 8.5% at 400 to 560, and the others at 560 to 740. A node keeps its speed, unless the row names spells. Lasting speeds are much harsher than the measured 57 minutes; spells of 30 s come near it.
- A byte that is sent or received costs two that are swept.
- Slow requests grow with the square of the rate. With no sweep and at the median rate they are 0.1 and 0.4% (calm), 0.2 and 1.5% (sensitive), or 3 and 4.2% (slow anyway).

Each cell has minutes for 800 GB of the tenant's (median of five seeds, and the worst); slow requests in percent, over the job and in its worst 10 s; and moves begun. The first column has none of the old marks.

| Tenant's bytes a node, case | Neither | Pacing alone | Relief alone, from any one member | Relief alone, from the quick members | Both |
|---|---|---|---|---|---|
| 12 GB, calm | 192 (266); 0.1, 0.4; 0 | 192 (266); 0.1, 0.4; 0 | 180 (311); 0.1, 0.4; 106 | 32 (34); 0.3, 0.4; 105 | 32 (34); 0.3, 0.4; 109 |
| 12 GB, sensitive | 192 (266); 0.3, 1.5; 0 | 192 (266); 0.3, 0.7; 0 | 180 (311); 0.4, 1.6; 106 | 32 (34); 1.1, 1.6; 105 | 38 (48); 0.6, 0.8; 56 |
| 12 GB, slow anyway | 192 (266); 3.1, 4.4; 0 | 192 (266); 3.1, 4.2; 0 | 180 (311); 3.1, 4.5; 106 | 32 (34); 3.8, 4.6; 105 | 32 (36); 3.6, 4.2; 114 |
| 12 GB, spells of 30 s | 67 (95); 0.2, 0.4; 0 | 67 (96); 0.2, 0.4; 0 | 73 (92); 0.2, 0.4; 121 | 33 (46); 0.3, 0.4; 116 | 34 (42); 0.3, 0.4; 111 |
| 12 GB, spells of 10 minutes | 149 (192); 0.1, 0.5; 0 | 149 (192); 0.1, 0.5; 0 | 152 (180); 0.1, 0.5; 108 | 31 (33); 0.3, 0.5; 105 | 32 (34); 0.3, 0.5; 98 |
| 12 GB, 30 nodes | 32 (118); 0.3, 0.4; 0 | 32 (118); 0.3, 0.4; 0 | 32 (135); 0.3, 0.4; 0 | 32 (36); 0.3, 0.4; 0 | 32 (34); 0.3, 0.4; 0 |
| 12 GB, a tenth is the tenant's | 191 (267); 0.1, 0.1; 0 | 191 (267); 0.1, 0.1; 0 | 233 (320); 0.1, 0.1; 30 | 169 (180); 0.1, 0.1; 30 | 169 (180); 0.1, 0.1; 30 |
| 800 GB, calm | 192 (265); 0.1, 0.5; 0 | 192 (265); 0.1, 0.5; 0 | 181 (311); 0.1, 0.5; 125 | 30 (33); 0.3, 0.5; 120 | 29 (35); 0.3, 0.5; 134 |
| 800 GB, sensitive | 192 (265); 0.3, 1.9; 0 | 192 (265); 0.3, 0.8; 0 | 181 (311); 0.4, 1.9; 125 | 30 (33); 1.2, 1.9; 120 | 42 (42); 0.6, 0.8; 51 |
| 800 GB, slow anyway | 192 (265); 3.1, 5.4; 0 | 192 (265); 3.1, 5.2; 0 | 181 (311); 3.1, 5.4; 125 | 30 (33); 3.9, 5.4; 120 | 31 (33); 3.9, 5.2; 141 |
| 800 GB, spells of 30 s | 25 (27); 0.4, 0.5; 0 | 25 (27); 0.4, 0.5; 0 | 28 (31); 0.3, 0.5; 183 | 25 (26); 0.4, 0.5; 157 | 25 (26); 0.4, 0.5; 157 |
| 800 GB, spells of 10 minutes | 43 (59); 0.2, 0.5; 0 | 43 (59); 0.2, 0.5; 0 | 39 (54); 0.3, 0.5; 191 | 32 (48); 0.3, 0.5; 222 | 32 (44); 0.3, 0.5; 226 |
| 800 GB, 30 nodes | 31 (119); 0.3, 0.5; 0 | 31 (119); 0.3, 0.5; 0 | 31 (127); 0.3, 0.5; 0 | 31 (33); 0.3, 0.5; 0 | 31 (33); 0.3, 0.5; 0 |
| 800 GB, a tenth is the tenant's | 192 (265); 0.1, 0.5; 0 | 192 (265); 0.1, 0.5; 0 | 267 (358); 0.1, 0.5; 47 | 133 (147); 0.1, 0.5; 47 | 133 (149); 0.1, 0.5; 46 |

- **Relief makes the gain, but only with the new fill.** The old one read a third of the groups from the slow disk itself.
- **Pacing gains no time.** It keeps the worst 10 s under 1% where the sweep is the cause, for a longer job, and costs little elsewhere.
- **A short job misses 30 minutes here, and a long one is at that limit.** Nodes of 480 to 500 MB/s end last: moves cannot carry enough to relieve them too. A short job also pays for its first two seconds 67 times over in the projection.
- A tenant with a tenth of the data gains much less, as each move carries ten times its bytes.

## One constant at a time

On an earlier version, in minutes (median and worst).

| Change | 12 GB | 12 GB, spells of 30 s | 60 GB |
|---|---|---|---|
| None | 32 (34) | 38 (42) | 30 (33) |
| 0.25 moves for each helper, not 0.35 | 33 (34) | 34 (49) | 30 (33) |
| 0.45 | 32 (40) | 39 (42) | 31 (35) |
| No allowance for gaps in files | 33 (34) | 35 (50) | 32 (36) |
| Behind at 1.1 times the median, not 1.2 | 33 (34) | 36 (41) | 32 (38) |
| At 1.35 | 33 (34) | 36 (45) | 30 (33) |
| At 1.7 for a node that copies for others | 33 (34) | 36 (46) | 30 (32) |
| Rebuilds at 128 MB/s, not 64 | 33 (34) | 34 (46) | 31 (33) |

None was kept. **Wrong guesses:** I took the rebuild's ceiling for the limit, but doubling it only tripled the moves. I then blamed helpers that fell behind in turn, and sparing them gained nothing.

## What failed

- **Relief made a long job with short spells slower:** 27 minutes against 25, for 306 moves. Giving moves up once their node has caught up made that 26, with 570 begun. Waiting a quarter of a move's time first, not an eighth, made it 25, with 157.
- The common rate grew to three times what nodes used. It now stops at twice the best rate. A tighter bound could hold a sweep that goes in bursts at its first rate for good.
- Use was first judged by live bytes, though the allowance also counts the dead space that is read through. That was found by reading.

## Real processes

Twelve nodes on one busy machine, on modelled disks, under light checked load. One run each, and no answer was wrong. The new build is a debug build from before the three changes above.

| Case | 8b37ca8 | New |
|---|---|---|
| 500 MB a node; disks of 80 MB/s, and one of 20 | 57 s | 19 s |
| The same, and a tenth is the tenant's | 7 s | 8 s, with no move seen |
| `large-slow_disk_holds_the_job`: one disk of 2 MB/s | 102 s, measured earlier | 10 s |

These disks are too slow for the allowance to matter, so only the model and the scheduler's test exercise the steering.

## Fills

A fill first takes the bulk from all quick members at once, from each in file order with revoked copies last, and up to 1,024 copies for one key call in place of 16. The comparisons that judge it under rule 10 follow unchanged.
The gain of the order and of the larger key calls was not measured by itself.

Reads are not merged. A group has a thirtieth of a file's copies, so reading through the gaps would read 30 bytes for each that moves, where single reads of tiny copies read 17. That needs files that are sorted by group, or fills of several groups at once.

## Clients' waits

Each renewal carries histograms of the reads and writes since the last, which add up where percentiles do not. A failure counts as a second. A node that stands still times nothing, so control counts its usual requests as waiting while its renewal is overdue.
Those count for display but not for the pace, since slowing the others would not help them. The leader keeps ten seconds; a history for a job's whole life is not built.

## Tests

These failed with their mechanism switched off: `the_clients_of_a_node_that_stands_still_count_as_waiting`, `a_run_does_not_go_on_with_the_copies_of_a_group_that_was_handed_over` (52 s) and
`a_straggler_loses_its_groups_for_the_time_of_a_job` (it read from the slow disk). Seeds 0 to 399 passed, with 321 moves off nodes that were behind, before the first change under "What failed".

Three tests went with their mechanisms: two of the mark `ahead`, and `a_job_that_was_paused_or_waited_for_the_key_nodes_moves_no_groups`. The test of shares after a job now demands that no group moves.
`only_the_few_nodes_that_would_finish_much_later_are_behind` keeps its cases, at 100 MB/s in place of 10, since a node now falls behind with 2 s left and not 10.
