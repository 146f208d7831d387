# One predicate says what is safe

**Problem.** "Settled", "drained", an eviction and a destruction each had a check of their own, and each forgot a part. Close reading and a
search over the real state machine showed: a voter with no keys or no audit was settled; so was a node with 329 missing copies, or with
half of a split range on its old disk; an eviction surveyed only the groups that the node left after the order; a drained disk still had
ciphertext; a drain could put two copies in one zone. Control also knew only a node's present disk and latest start. A dead process's late
call unseated a live one, and a disk that returned after one start without it counted as lost.

**Chosen.** `State::gaps(Without)` lists what has not been shown, and all four steps ask it. Evidence has one of three lives: a disk's, a
start's or a lease's.

| Question | Options | Chosen, and why |
|---|---|---|
| How to know that no copy is missing | Survey the catalog (minutes, and 33 GB of calls at full size); have gateways report third copies that failed (lost with the gateway); use the comparisons that repair makes anyway | The last. One other member and the node itself cover every acknowledged write. A comparison counts only if it began after the node last lacked a lease or a working disk. It costs a restarted node up to 3 s more before it is settled |
| Which groups an eviction surveys | All (one lost chunk anywhere would stop every eviction); those ever left | Those ever left since the disk was last erased. A node that ran under 0.1.0 has no such list, and gets all |
| A late registration | Remember many nonces (a first call may be the late one); name the start that it follows | The second: one more round for each start |
| An earlier disk returns | A fresh incarnation that runs the old Raft replicas beside the new; resume the old number | Resume. A disk that is not behind its last counter has forgotten nothing. Its groups are still refilled, since the other disk acknowledged writes meanwhile |
| Erasing a drained node | Evict it, so that it restarts and erases (cuts off its clients); unlink segments with no live copy | The second, which is safe at any time, even if the drain is taken back |
| A disk of another cluster | The cluster's id in every Raft message (the node would still serve its foreign view); ask the other voters before opening | Ask. A voter now waits for one peer at its start, which it needed for a quorum anyway |
| An earlier start's lease | Refuse the new start until it has run out (every crash costs 5 s); let revocations wait | Only a revocation within a lease of a crash waits |

**Suspected faults.**

| Suspicion | Found |
|---|---|
| After a move in doubt, a group counts as filled with one copy left | True. Such groups now get a survey, and their members are not settled until it passes |
| Two rollbacks to diverging images keep a stale clean report | True: an image that counted on while it was cut off passed for a later start's disk. Each start now counts on from 2^32 above the one before |

**What resuming missed at first.** The fault run found two faults. A group whose members had all started without their mounts was filled
from nobody, took a write, and lost it when the disks returned. Such a group now waits for a disk, or for the operator. Keeping every group
with two stand-ins closed would be stricter, but would stall the recovery from two lost disks. And a voter whose replica was removed and
made anew in one process led control without doing its chores. The simulation found that an evicted voter stopped before Raft had dropped it.

**The search.** `tests/model/` runs 3,000 random steps a seed over the real state machine and repair's real decisions. Its operator takes a
disk as soon as the predicate allows. While a key could still be committed after a key node had left, it found that in 20 of 90,000 seeds,
and nothing else. With that mended, 120,000 seeds passed. It finds eight of its models' rules within 3,000 seeds when they are taken out. It
did not notice three others: a new key on one voter only, a report without a new counter, and a commit without its own check.
