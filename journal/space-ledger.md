# One ledger of space for each volume

## The problem

Six known issues concerned full disks, and each had an expected failure. Space was measured, not reserved. Three ballasts had three policies, and none covered the Raft log, whose file could reach 272 MiB,
or the catalog, whose largest merge needs its own size again. So the catalog had learnt to purge runs in pieces, and the log had three ways to cope: a copy that waited, a shrinking that the catalog ordered, and a ration for backlogs.

## The design

- `base/disk/ledger` has one account for each device. Every writer names a class, and one table says what each class must leave.
- The store, the rows and the log each *earmark* what their recovery needs. One ballast holds the sum. New data is judged as if the ballast were whole, so giving it up never lets clients in.
- The live logs may take an eighth of what the volume has left, up to the old 64 MiB. The limit falls as the file grows, so the copy fits without anybody's order.
- The log's file owns up to 4 MiB past its end. Commands are refused before that is used up, and its last quarter is for votes and a new leader's first entry.
- A merge of all runs replaces purges and pieces. It is due on a cramped volume once a 64th of the rows are deleted.

## Options

| Option | Outcome |
|---|---|
| A headroom of 5% | Not taken. It is 1 TB of a 20 TB disk, and an upgraded full cluster would lose its delete markers. Earmarks grow with the need instead: about 160 MiB, and the size of the rows |
| Give the ballast up only a write at a time | Not built. A program that goes on writing gets it all in the end either way, and one that stops leaves it either way |
| Two log files of fixed size, reused in place | Not built. It changes the format, since old frames would follow the end. `FALLOC_FL_KEEP_SIZE` changes nothing that a reader sees |
| Scale the log by the volume's size | Not enough. A full 20 TB disk has as little left as a full 4 GiB one |
| Delete the sweep's parts and holes too | Not done. A segment with a lost chunk cannot be unlinked, so each would use up a segment of any reserve: see `rule_3_segments_that_lost_chunks_keep_hold_up_no_other_copy`. Parts also keep a slow or paused job from holding the reserve |
| Delete the pausing of full voters | Not done. New objects' rows would take the space of that node's sweep |
| Find a raised quota without allocating | There is no portable call. But the trial now grows the ballast under its lock, and an essential write that fails meanwhile waits for that lock |

## Cost

A node's rows count twice against its disk, so a cluster that was full takes new data only after that much more is freed. On a cramped volume, each merge of all runs rewrites every row; it rests ten times as long as it took.
If another program has taken the ballast too, such a merge ends only if its output fits, where pieces could go on in less. The log measures its volume four times a second. Its speed was not measured.

## What went wrong on the way

- Shorter logs call for checkpoints just when the disk is full. Control's checkpoint would then have ended the node, so it now waits for space as the catalog's does.
- A leader of control with a full disk used to end, which moved the leadership. Now it would stay and refuse every order, so it hands over.
- The first version never removed a merge's inputs. Four tests of damaged runs caught it, by flipping a bit in a dead file.
- A rotten log could not be rewritten when its own 4 MiB were the only space left. It may now free them.
- "Cramped" first meant under twice the headroom. A log that shrank lifted a node just above that, and 6 MB of deleted rows stayed. It now counts the runs' size too.

## Results

Five of the six expected failures pass unchanged. [The sixth](bugs/backlog-ends-full-voter.md) takes two faults among three voters, and stays.
`assume-disk_quota_stops_job`, `assume-xfs_is_full_at_half` and `assume-full_disk_acknowledges_unstored_order` hold, and so do eleven earlier scripts about full disks.
The three new tests in Raft's `log.rs` failed with the log's scaling, its refusals and the handover switched off together.

## Tests that changed

| Test | Change |
|---|---|
| Five of purges and pieces, in the catalog's `store/tests.rs` | Replaced by three of the merge of all runs, and one that opens a run that was cut |
| `a_failed_write_stops_the_host_and_acknowledges_nothing_more` | Its slow filling no longer fails a write. One command that is longer than the file's own blocks does |
| `a_full_voter_takes_deletes_while_another_awaits_a_snapshot_that_does_not_fit` | The voter now frees its log and is no longer full, so the test takes that space too |
| `test_a_snapshot_that_does_not_fit_ends_no_node` | It removes the ballast first, or the snapshot would fit |
| Four of quotas, and two of the audit's ballast | They use the new calls |

The tests in `tests/clients/known_issues` used to turn any failed set-up or timeout into a skip. On the last release that hid `test_no_node_ends_when_its_raft_log_is_rewritten_on_a_nearly_full_disk`:
some node had not rewritten its log by the time that the test had no more space to give it, and `truncate` got a negative size. A failed set-up now fails.
