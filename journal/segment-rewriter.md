# One rewriter for the sweep and compaction

**Problem.** A node must rewrite 445 MB/s on two busy cores, with under one key call for 100 copies, in bounded memory,
and on a full disk.

**Chosen.** A *step* turns up to 64 MiB of live records into one new segment. Its blocks, of up to 4 MiB, are each read,
sealed, checked and written by one low-priority job, four at once on a node and two in a step. A *run* is a few steps that share their three key
calls, and three runs overlap.

- **Wrapped keys are in the footer too.** Otherwise keys could be asked for only after the data was read: 300 copies of
  1 MiB would need 300 MiB of buffers. Now a node has 20 MiB. The measured rate is one call for 333 copies of 133 KB.
- **One digest, at the end.** It is taken of the plaintext that the *new* record opens to, under the key that a second
  key node unwrapped. That catches a forged old record and a bit that flipped on the way, for the price of one.
- **Records are checked before they are written,** so a start may trust any record that it finds in a half-written output.
- **Each block passes the door by itself.** With one pass for a step, a second revocation would wait for a sweep that
  the operator had limited to a crawl.
- **Damaged copies are rescued after the pass,** so that a slow peer holds up nothing else.

## What failed

**Padding.** At first each block was padded to 4 KiB for direct I/O. The test that sweeps a disk with no byte free never
finished: each new segment was a little larger than its source, and the growth ate the reserve. On 800 GB that would
have been 1 to 12 GB. Neighbouring blocks now share their edge block, and whichever finishes last writes it.

**Checksumming the old record first,** to pull it into the cache for the cipher. Decryption took 27% of the profile
against 9% for encryption, which suggested stalls on memory. With it: 1.04 and 1.13 CPU-s/GB. Without: 1.10 and 0.93.
Dropped; the cipher's tag does the checking.

## The reserve

Records are refused below 256 MiB free. Something else may fill the disk, so a ballast file holds enough for one step,
and is unlinked when the disk is full. It grows with the data, so that 150 near-empty nodes on one machine do not take
15 GB.

## Measured

All on a 32-core machine shared with builds and other clusters (load average 70 to 150), so every core's twin was busy.

| 4 GB of 133 KB chunks | Speed | CPU |
|---|---|---|
| One store on two cores (`examples/sweep_speed`), six runs | 729, 839, 631, 715, 695, 774 MB/s | 1.16, 1.05, 1.10, 0.93, 1.11, 0.96 s/GB of copies |
| `dev`, three nodes, the whole job, three runs | 12.4, 11.7, 11.8 s: 965 to 1,020 MB/s of copies | 4.4, 3.6, 3.5 s a logical GB, all six processes |
| A direct copy with `dd`, just after the last two | 533, 568 MB/s (1,300 when the machine was quieter) | |

The target of 3 CPU-s a logical GB was missed under that load. The profile: AES-GCM 36%, BLAKE3 17%, CRC 2%, system
calls and switches 23%.

## The tests can fail

| Taken out | Fails |
|---|---|
| Rule 1: the door's test | `rule_1_writes_repairs_and_rewrites_alike_are_refused_under_a_fenced_version` |
| Rule 1: saving fences | `rule_1_a_fence_outlasts_a_power_cut_and_an_older_view` |
| Rule 1: draining | `rule_1_a_fence_is_stored_only_when_earlier_writes_have_finished` |
| Rule 2: opening the new record | `rule_2_a_key_node_that_wraps_wrongly_spoils_no_copy` |
| Rule 2: another key node | `rule_2_no_key_node_checks_its_own_wraps` |
| Rule 2: the output's sync, or its directory's | `rule_2_a_power_cut_or_crash_at_any_step_of_a_swap_loses_nothing` |
| Rule 2: the swap's condition | `rule_2_a_swap_does_not_undo_a_repair` |
| Rule 2: the ballast | `rule_2_a_disk_with_no_byte_free_can_still_be_swept` |
| Rule 3: keeping a copy that nobody can replace | `rule_3_a_record_that_does_not_open_is_replaced_or_blocks_while_the_rest_goes_on` |
| Rule 4: the walk, or its directory sync | `rule_4_no_clean_report_while_a_file_is_unreadable_or_hidden_under_another_name` |
| Rule 6: reading again | `rule_6_a_read_whose_segment_is_unlinked_in_flight_starts_again`, `rule_6_a_read_that_outlives_its_key_starts_again` |
| Rule 10: closing, or settling | `rule_10_a_closed_group_takes_only_repairs_and_drains_after_its_last_write` |

## Fewer CPU-seconds for each GB

The whole job cost 6.3 CPU-s a logical GB. In its profile the passes over the data were 43%: opening 13, sealing 7, opening
again 7, BLAKE3 13 and the CRC 2. The cipher was already the AVX-512 one. Most of the rest went with the number of blocks: system
calls, thread switches and exits to the host. Wrapping and unwrapping keys was under 1%.

- **Blocks are sized as they are needed,** up to 4 MiB. They had been laid out at the start of a step, so the first steps of
  every job, and any that began after a cut, used 256 KiB throughout.
- **A record is rewritten where it was read.** It is opened into a scratch buffer and sealed back, a little towards the start, so
  there is no cold output buffer, and no plaintext in a buffer that goes to the disk.

One store on two cores, alternately, with the machine busy: 1.83, 1.42 and 1.22 CPU-s a GB of copies before; 1.15, 1.05 and 1.06
after. (That was before a block changed threads; see `pacing.md`.)

No pass can go. The old tag proves nothing against whoever has the leaked key, so the digest is needed; rule 2 asks for the second
opening; and the CRC is in the format. The first opening costs twice the second, as it waits for memory. Touching each cache line
first only moved that time: 28 and 24% of the profile without, 27 and 27% with.

**The whole job gained little, and the target of 3 CPU-s is missed.** With every block changing threads twice,
`bench/reference-load idle_job` on a quiet machine gave 5.8, 6.3 and 6.1 CPU-s a logical GB, the same as before. Runs of three
nodes on the busy machine had given 2.9 to 4.5, and I had believed them. On six nodes a block cost about 16 wake-ups, at up to 100 us
each on this virtual machine. And the job waits for the one disk, while the nine idle processes alone take a tenth to a fifth of a core.
So a block is one job again, unless it must wait for an idle core beside clients.

| Six nodes, 1.3 GB, busy machine, three jobs in a row | CPU-s a logical GB | Wake-ups, thousands |
|---|---|---|
| Before all this | 6.9, 5.8, 5.9 | 48, 26, 26 |
| Three jobs a block | 7.2, 6.9, 5.7 | 50, 43, 38 |
| One job a block (kept) | 4.6, 4.9, 5.9 | 27, 20, 25 |

The machine's speed drifted by as much as these differ. The passes alone take about 2 CPU-s for three copies.

## In place, and fewer wake-ups

**How to compare.** One build varied by 20% from run to run, which hid every gain. Two builds run *at the same time on the same two
cores* meet the same noise: a build against itself then agreed within 3% in twelve pairs. The pairs below were run that way.

**The floor,** on a Zen 5 processor with AVX-512, in CPU-s for a GB of copies:

| Three AES-GCM passes | Fetching the record from memory | BLAKE3 | CRC | Direct read and write, 4 MiB each | In all |
|---|---|---|---|---|---|
| 3 x 0.053 | 0.04 | 0.12 to 0.14 | 0.02 | 0.05 | 0.40, or 1.2 a logical GB |

A bare loop of those steps over a file took 0.42 to 0.69. With the machine busy the cipher alone was up to twice as slow.

| Option | Result | |
|---|---|---|
| Move the record to its new place, then open and seal it there | 0.89, 0.80, 0.74, 0.72 before; 0.83, 0.72, 0.68, 0.69 after | Kept |
| The thread that reads a block waits for the idle thread, then writes; no task runs between | With 1 MiB blocks: 1.03, 1.07, 1.20, 1.23 before; 0.93, 0.96, 1.09, 1.11 after. A quarter fewer switches | Kept |
| Two blocks of a step in flight, in order | CPU within 1% in three pairs of four. Waits for a discard while writing: 473 in a job before, and none among the 30 commonest waits after | Kept |
| Open in place, and move afterwards | In the bare loop, as good as moving first; but it leaves plaintext outside the record's slot | Dropped |
| No move when the offsets happen to agree | 1 to 7% in the bare loop; but padding or one dead record upsets the offsets | Not built |
| Prefetching for writing; checksumming the old record first | In the bare loop, from 7% better to 5% worse, and never as good as in place | Dropped |
| Opening a source once, not for each block | From 3% better to 4% worse | Dropped |
| A huge page for the scratch buffer | 2% on average, for 4 MiB more | Dropped |

- **In place.** Opening into the scratch buffer took up to 0.25 CPU-s a GB, against 0.1 for the same work on cached data: the record
  was cold, and so was a scratch buffer that had last been on another core. The price is plaintext, for a moment, in the buffer that goes
  to the disk. It never leaves the record's slot, and a slot that does not pass its check is zeroed.
- **Order.** Four writes that overtook each other cut the preallocated file into more extents than an ext4 inode holds. The file system
  took a block for them and freed it again, and with `discard` and no journal it waited for the disk each time, holding the file's lock.
- **The idle thread does not queue the write itself.** A pool starts its threads from the caller, and one started from an idle thread
  would inherit its policy.
- **Block size matters more than any of these.** Beside clients a block costs about 11 context switches, whatever its size. One store alone,
  three runs each: 1.09, 1.02, 1.12 with 1 MiB; 0.72, 0.85, 0.77 with 2 MiB; 0.69, 0.75, 0.77 with 4 MiB.

| The whole job on six nodes, busy machine, CPU-s a logical GB | Before | After |
|---|---|---|
| `bench/reference-load idle_job`, alternately | 2.8, 2.9, 3.5 | 2.9, 2.9, 3.0 |
| Two clusters of 2 GB at once, on the same 12 cores | 3.7, 3.0, 3.0, 2.9 | 3.6, 2.8, 2.9, 2.6 |

So the job gained about 5% there. The fall from 6 is not this work's: the old build fell too. A busy machine flatters both. Once quiet, the same
machine gave 3.4, and [fresh ones](baseline.md) 5.6 to 6.3, with no gain over the old build. **The target of 3 is missed.**

The profile after: AES-GCM 32%, BLAKE3 20%, the move 7%, CRC 3%, the kernel on the sweep's threads 12%, their other work 7%, and all other
threads 18%. The three key nodes are 6% of the whole. Nine processes with no job would have used 6% in the same time.
