# What failing seeds showed

Seeds are of a build near a5b1ba6. They do not replay on any other, not even on a plain build of that commit, so each fault has a test of its own.

## A range gave a vote to a node that had been let go (151187)

It showed as a survey that never ended, because one range had lost its majority. Control placed the range on a node that had just joined.
The node was drained while it was a learner, held nothing, and was evicted 68 ms later. After 16 ms more the leader made it a voter.
Its disk was taken, as is allowed, and the next lost disk left one replica of three.

Control lets a node go when every range has answered its survey and none is listed on it. A placement under way was in neither.

| Option | Why not, or why |
|---|---|
| Control records placements in its state | A new stored field, and placements must then expire |
| Control's driver holds the eviction back | Its placements are lost with its leadership |
| The range looks at the view again before it gives a vote, and reports its leaving voters before it answers | Chosen. The survey comes in a view in which the node is leaving, so each vote is either refused or reported |

The second look alone would have saved this seed. The report covers a vote that came just before, and is made only by ranges with a leaving member.
It comes before the survey's snapshot, so a child that splits off in between answers for itself.

## A restarted gateway could not find a range (158482)

Two faults met. A node reported a split to control during a cut. Such a call had two minutes, and all later reports waited behind it: a core
dump held no encoded report of the three ranges that the node had split off since. Control listed their spans under their ancestor's id, as it does until a child reports.

A restarted gateway learned that entry and asked the ancestor. It named its child, as it was at birth. The gateway knew that child better and
dropped the hint, so it asked the ancestor again, ten times a second, and never walked on to the grandchild.

Now a report is sent again after 10 s. And a route whose range turns out to start elsewhere is passed over, so the walk comes from the left.
Letting old hints remove older routes would have been shorter, but a range names only eight neighbours.

A wrong guess: the error named a follower, which looked like a fault in finding the leader. It was the last trouble noted, half a minute old.

## Four seeds were the checks' fault (152357, 159220, 128195, 148206)

The last reads began within 1.2 s of the faults' end, and the checks then took every unanswered PUT for one that never happened. Its commit could still be on its way.

| Seed | Complaint | The unanswered PUT |
|---|---|---|
| 152357 | No store has a chunk of 440 bytes | Began 0.2 s before the end, to the object whose last read gave 440 bytes |
| 159220 | No store has a chunk of 252 bytes | Began 0.2 s before the end, to the object whose last read gave 252 bytes |
| 128195, 148206 | Garbage is kept | It is the garbage that was named. It began 0.1 s and 0.5 s before the end |

In each, the PUT began within a second of a network fault, and ranges took entries after the last read. That these entries were the PUTs is inferred: the build logs no commands.
The checks now read again while a copy seems misplaced. A chunk that is really lost fails that read.

# Seeds after superblocks, the restart proof and `node abandon`

All in the debug profile. Each run was stopped by hand, so its count is rounded down from the seeds that had begun.

| Build | First seed | Ran | Failed |
|---|---|---|---|
| 94007a00 | 100000 | 2,470 | 100328, 100428, 101217, 102197 |
| 9f04c9be with the change of 6ec20d64 | 200000 | 740 | None |
| 6ece2751 with the same change | 300000 | 840 | 300717 |

| Seed | Complaint | Cause | What was done |
|---|---|---|---|
| 2092, of an earlier build | Never at rest | The product: `bugs/erased-learner-stalls-its-range.md` | Fixed |
| 102197 | Two members lack a chunk | The product: `bugs/move-trusts-a-short-rollback.md` | Fixed |
| 100328 | A sound disk was taken for a lost one | The check. An abandoned node was killed as it registered, so its disk never stored its new incarnation, and it got another | A disk counts as sound in an incarnation once a start has ended in it, as already held for the first |
| 100428, 101217 | A settled voter lacks notes | The faults. A power cut that was called off still marked its voter as lost, and the check then demanded notes that were only late | The mark is made when the power is cut |
| 300717 | The root key is lost | The check, by reading. It sought the sealing key on every key node, also on one that had just left and erased its root key | It passes over former key nodes. The seed was not run again |

Two checks became stricter. A swapped disk takes the restart proof with it, in scenarios and in half of the seeds' losses, since the proof would show up an old log at once.
And a move with two members down excuses a missing chunk only until the group neither moves nor is in doubt.

Seed 132 of dc242a15 replays. Reads of the catalog's volume were made to fail under the running node, a stamp failed 148 ms later, and the first start that could read the volume found it old.
That fits the blind overwrite of `superblocks.md`, but the trace does not show the slots. No later seed had a volume taken for an old one.
