# The restart rule: recover, and serve only cleared peers

**Problem.** A voter may start on a disk that has lost votes and entries. Hearing from one voter in every quorum covers what
was decided before, but not a promise that is still in someone's hands. With five voters:

1. Leader L sends an entry to V alone. V acknowledges it, and is then rolled back.
2. V hears from A, B and C, but not from L. None has the entry, so V may vote again.
3. L reaches A, counts L, V and A, and acknowledges the write.
4. V, B and C elect a leader without it.

The first answer to this was that V named the voters it had not heard, and the others ignored those until they resigned. Tests
then lost a write in four ways, and left ranges without a leader in two:

| Hole | Cause |
|---|---|
| A leader removes itself | It was no voter, so nobody named it |
| A peer crashes after answering V | It forgot whom to ignore |
| A clean stop between a split and its child | The next start took the child for new |
| Two voters lose their last frame | Each counted the other's answer |
| A node sleeps through a split, and another crashes | Only a leader made the missing replica, and there was none |
| A voter crashes beside a wiped one | The wiped one never answered |

**Options for forgotten promises.** Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Hear from every voter | One dead node keeps every restarted one out |
| Crash vectors on every reply | Needs a way to discard one follower's progress inside openraft |
| Have the peers raise their term | Does not stop an unheard candidate, whose term may be any higher |
| Keep the list of names, and sync it | Needs a new record, former voters and learners on the list, and a further round in case a peer loses that record |
| **List who is cleared, in memory** | Forgetting is then the safe direction, and strangers need no rule |

What makes it affordable is that a leader need not resign to be cleared. Once it has committed all that it held when it was asked,
no old acknowledgement can matter. A follower restarts beside a dead one under four writers with no election. Lists are no longer inherited, and
read confirmations need no clearance.

**Options for whose answer counts.** Counting only complete logs, or else all voters, is the shortest rule, and key nodes follow it. But after
a power cut that one of five nodes does not survive, every range on that node would wait for an operator. Storage nodes have their disks' age checked by
control, so a restarted one counts unless its log shows damage. A bad last frame is torn if a whole sector is missing, and otherwise is damage; that is remembered for the
life of the incarnation, since clearing the mark needed rules of its own.

**Two of three key nodes crash, and one returns.** Nothing safe can be done unaided. The two that are down or restarted may have committed a revocation that the third
never saw, and the restarted one may be on an old disk; both are within the promised faults. The status of a replica now names the voters it waits for.

**The model** (`core/recovery/model.rs`) runs the real decisions for 200 events a seed, and then demands a commit. It fails as soon as some quorum *could* elect a log that lacks a
committed entry. The first seed that fails with each part taken out:

| Taken out | Seed |
|---|---|
| Withdrawal | 0 |
| The floor on logs | 2 |
| A clean stop counts only for a complete log | 6 |
| Withdrawal from former voters | 16 |
| Doubtful logs do not count | 23 |
| A leader commits before it is cleared | 26 |
| A lost replica answers (no leader) | 35 |
| A crash withdraws every clearance | 58 |
| A leader hands over before it leaves (no leader) | 121 |
| Any member makes a missing replica (no leader) | 146 |
| A split that is applied again recovers; also after a clean stop | 382; 382 |
| No split is skipped before its child commits (the child is lost) | 6,640 |
| The highest term | 6,737 |

With the whole rule, 400,000 seeds pass; CI runs 3,000. With events drawn evenly, the removal of three parts went unnoticed in 50,000 seeds. Two aimed events mended that for two: "answer, forget and recover at once", and "go back to before the split".
The third, that a learner's log sets no floor, has only a unit test.

**A wrong guess.** With clearance, a leader that removes itself loses nothing, so handing over first seemed needless. The model disagreed: if the last entry of the
change reaches only the leader's own log, it can neither campaign nor vote, and with one more disk lost the group never elects again.

**A hole that the model found.** About one seed in 40,000 lost a child altogether. A split is committed by a majority, but only the leader may have applied it. The others
then got a snapshot of the parent, or an empty child, either of which replaces what their own split would have given, and the leader lost its disk. A test on the real code lost the
child with one lost disk of three. A snapshot now waits for the child's first commit, and an empty child for its first leader, or until the node has caught up
in all its groups. Two earlier rules for the empty child [each lost one](reading-raft-and-catalog.md).

**Those two waits deadlocked.** Seed 912764 of the simulation lost the child's first leader before its first commit. The second voter had the child, and led the
parent. The third needed a snapshot of the parent, which waited for the child's commit. That needed the third's vote, and it made no empty child before it had caught up in the parent.
`skip-recovery` ends neither wait. The model had missed it because its leaders could always send the log instead.

| Option | Verdict |
|---|---|
| Hold back only snapshots for followers that have the split in their logs | A follower that got one could then lead, and skip the split on the others |
| Make an empty child while a snapshot is held back | It still takes the place of a split that is yet to be applied |
| **Let a split fill an empty child** | Chosen. A founder's state begins every log of the group, so this is as safe as an append. Any call may then make an empty child, and the barrier is deleted |

Raft now asks the machine whether a child is uncommitted, in place of keeping a list. That closes the moment between a split and its child's start, and outlasts a restart.
The parent also keeps its members meanwhile, since a voter that leaves erases its log. Two tests in `tests/groups/splits.rs` failed before this:
`d5_a_child_whose_first_leader_is_lost_...` and `d5_a_parent_keeps_its_voters_...`. The model now purges logs, and fails as soon as a child *could* be lost.
Its seeds changed with that: it finds a split that does not fill at seed 36, an early snapshot at 2,565, and every other part by 4,831.

**Price.** Five key nodes that all crashed now need all five back, where four sufficed. Every recovery takes two rounds.
