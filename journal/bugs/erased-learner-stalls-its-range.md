# A range waited for ever for a learner that its node had erased

**Found by** seed 2092 of a build near 489e0169.

**How it showed.** The cluster never came to rest, with `ranges-moving`. One range kept four voters of five. Its leader was told "the peer has no such replica" once a second.

**Wrong guess.** The range had split 24 ms after a partial change of voters, which looked like the cause. The split had no part in it.

**Cause.** A node was a learner of the range when an operator evicted it. It had no copies, so it kept its incarnation. It erased all its replicas once no range had a *voter* on it.
It was resumed before the leader had dropped the learner, which control then wanted again. A replica that was erased is never made again, and the leader went on waiting for it.

| Option | Why not, or why |
|---|---|
| Let an erased replica be made again | Its node would then answer a stale voter that the replica is lost, where rule 11 needs no answer |
| The leader drops a learner that is late | A large snapshot would start again for ever. And a learner that had caught up before its erasure would get a vote |
| A new incarnation for every evicted node | It changes a logged command, and what certificates list |
| Erase only what the ranges have disowned | Chosen |

**Fix.** The member that confirms the ranges asks each leader whether it has any member on the node, learners too. The node erases only the replicas that it had before it asked,
since it may have been resumed and given new ones before it hears of that. A leader of the previous release does not know the question, so the erasure waits until that node is upgraded.

**Test.** `a_learner_that_is_evicted_and_resumed_before_its_range_notices_still_gets_its_vote`. With the fix switched off it failed as the seed did, in four scenario seeds of four.
The rule about replicas from before the question has no test of its own.
