# A second reading of Raft and the catalog

`base/raft`, `storage/catalog` and `storage/objects` were read against the promises by a model that had not written them. It looked for orders of events that lose a write,
give a stale read, condemn a live chunk, end a lock early, pass a survey wrongly or stop a range for good. It also asked of each value that a state machine decides by whether all replicas,
old and new, must agree on it. Each fault below failed a test before its fix.

## Found and fixed

**A merge lost the right range on four replicas of five, with no disk lost.** The left range took an offer only at one exact generation, and replicas did not agree on generations.
Raft gave a machine several changes of members in one call when no command lay between them, so a range that grew from three voters to five numbered the change by its first step on the leader,
and by its second elsewhere. Format 1 also left different numbers on disk. The leader took the rows, the others refused them, and the right range was erased.
The search had missed it because it has one replica of each range, and the test of generations because it replaced a voter, which ends on the same number either way.

| Option | Verdict |
|---|---|
| Apply each change of members by itself | Done, but it does not mend what format 1 left |
| Commit an entry that renumbers the range before each merge | A new kind of entry |
| Name the generation that a change at the leader's applied index would give, and take the offer at or below it | Done. No replica is above that, and every later change is |

Tests: `every_replica_takes_part_in_a_merge_after_the_voters_have_grown`, `replicas_that_format_1_gave_different_generations_decide_a_merge_alike`.

**An empty child replaced a split, and one lost disk then lost the child.** A node made an empty child 2 s after its groups last had undecided entries and no leader.

| Rule for making an empty child | Outcome |
|---|---|
| That one | Lost the child when a follower's machine stalled under a live leader |
| Wait until all that the node's logs held at the first call is applied | Mended that, and lost the child another way: a node that had yet to receive the split made an empty child, came to lead the parent, and sent snapshots that nothing held back |
| Only once the child has had a leader | Safe, but a child whose split a leader of format 1 has skipped would never serve. Not built |
| That, or once every local group has passed a read barrier | Chosen. It is what `recovery::model` assumed. The 2 s now only save a snapshot |

Tests: the three `d5_no_empty_replica_...`, and two `d5_a_child_that_...` for the ways out. The oldest of the three fails with its guard taken out.

**A survey could pass without stopping older writes.** A frozen range ignored the survey's mark. If it thawed before the survey read it, a slow PUT could commit afterwards unchecked.
Test: `a_survey_that_is_announced_just_before_a_thaw_still_stops_older_writes`. No test carried this through to a lost chunk.

Nothing was found in reads, the log's files, the rounds of recovery, condemnation, ledgers across merges, buckets across merges, or locks.

## Tests that had been changed

| Test | Verdict |
|---|---|
| The leaving leader (D1) | It asserted only the handover. The assertion that no write is lost is back, at two moments of the change. It was not seen to fail on today's code |
| A missing replica (D5) | It passes even if only leaders make replicas, since a node that has none now says so. The removal of that rule names a test that does fail |
| Two flipped bits (D4) | It tried only two restarts. It now tries one as well |
| The failed write | A full disk fails an append, not the start of the next file. That case is back |
| Stale answers | 40 readers again, from 8. It stays on simulated time, with two fixed seeds |
| The search | 2,000 seeds again, from 300, in 20 s. Its entries now have real indexes |
| A flipped bit in fjall | It accepted "a later format", which none of its flips gives. Taken out |
| An evicted node's floor | Compared exactly again |
| Thousands of surveys | It raced with the next leader, and failed within four runs on a busy machine. It now clears its findings before the kill, and passed 40 of 40 |
| D9's first, D13, D17, the failed apply, the earlier catalog's removal, format 1's rows | As strict as before, or changed with the design. Left |

## Left

These come from reading, and have no test.

- A range that is rebuilt from a replica that had not applied a merge lacks the merged span, even if the entry is in its log. That span then has no range, and the plan does not say so.
- On full disks, a repeat of a commit that has applied can be answered "full".
- Two corrections of a range's size can overlap, if the first timed out. A large range could then freeze for a merge that it cannot send.

## The catalog, read again at 8ec4720

All of `storage/catalog` and `storage/objects` was read by a model that had written none of it. **No order was found that loses a write, gives a stale read or condemns a live chunk.**

| Looked at | Why it holds |
|---|---|
| A discard that overtakes its write's commit | Forgetting needs the floor, and then finds the live row |
| A bucket's deletion across a merge or split | The left half always has the newer state, and a range checks all its rows at each step |
| A judgement while rows wait in memory | Floors come from the database's view alone, which is never ahead of the rows |
| A survey's mark across a freeze, a merge and a split | Each passes on the higher mark, and a range that has grown scans again |
| A kill between a split's batch and its sync, and then a power cut | fjall syncs its journal as it opens |

These later changes were read too, with the same result:

| Commit | Change | Looked at |
|---|---|---|
| e5f2e72 | One round of garbage for all ranges | Leadership that is lost in mid-round |
| ccd2a52 | A split fills an empty child | A snapshot or an erasure at the same time |
| bf2431f | Sealed rows | A crash or failed sync at each step of the move, the flush and the merge; dropped deletions; a lost manifest; a wrong key |
| 9df2c6b | A range's leader checks the access key again | The whole change |
| 7b39dc0 | The chunks of exposed versions | Its part in `objects` only: pages that end early |

In 29f8560 (pair reads) the permit, splits, merges and the partner's answer were read. That found [two processes with one identity](pair-read.md). Commit df20883, also read, mends it for a
leader on another disk. What remains has no test, and is a limit of P2.

A node takes its first sealing key from one key node, unchecked, and all nodes ask the same one first. No promise covers a key node that answers wrongly, but a rewrite does check with a second.
