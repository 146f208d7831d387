# A returning voter can outvote a later recovery

**Open, after three attempts.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On Raft's test cluster, two voters have committed an entry after a gap. The third has a log from another gap, which its partner has forgotten, and whose term is higher. All three start, the third's log wins, and the entry is gone.

**Cause.** Only [the date](lost-orders-heard-too-late.md#the-second-loss) puts the term after a gap above that of an earlier gap which the voters have forgotten. Under clocks that went back, the later term is the lower.
Both gaps acknowledged writes that the other lacks, so one side's are lost under any rule. The case needs `trust_syncs` or `skip-recovery` beside a disk that went back, since nobody answers an abandoned voter.

**No choice of term helps.** The voters of the second gap know nothing of the first. Their term depends only on their disks and clocks, and the same disks and clocks could have come first. The storage nodes' views would help only control, and only if a node that saw the first gap answers.

**Attempts.** Both were built and run. Each makes the group wait until the returning voter is stopped.

| A voter whose log has had a gap gives no vote to a log that is a gap ahead | Short forgotten gap | Long one | A voter that only missed a sound gap |
|---|---|---|---|
| Ever | Entry kept | Entry kept | **No leader** with two voters of three, and no way out if the third is gone |
| If the candidate, when asked, is sure that its log never had the voter's gap | Entry kept | **Entry lost** | Serves |

The first trades a rare loss for an outage that needs no disk or clock to go back. The second fails once the candidate has purged its log past that gap, since a snapshot does not say which gaps it has.
It was not kept for the short case alone. By the code, it would also stop a group whose voter had logged, but not committed, the first entry of a gap that the others then went on without. And it does not stop a returning voter that still leads.

**A third attempt gave the silent voter up.** The first leader after a gap removed every voter that did not answer, before it took a command. Each replica refused any former member but for its probes. It was built, and run against Raft's 141 tests.

| Short forgotten gap | Long one | A voter that only missed a sound gap |
|---|---|---|
| Entry kept | Entry kept | **No leader** with two voters of three |

The two that made the gap are then the only voters. If one of them dies before the third has been added again, the third can no longer make a majority with the other. That takes no disk or clock that goes back, and `node abandon` does not end it: a range needs a rebuild, and control a restore.
So under `trust_syncs` a timer would bring about that loss, to choose which of two gaps' acknowledged writes are lost in a far rarer case. It was not kept.

A whole fix needs the list of gaps in every log and snapshot, a new message, and a status that names the voter to stop. That was not built.

**Also seen.** If the returning voter loses, and had made its forgotten entries durable, its Raft stops with `a log has no gaps`, whichever gap has the higher term. The other two serve on.

**Tests.** `a_voter_from_a_short_forgotten_gap_undoes_no_later_commit`, `a_voter_from_a_long_forgotten_gap_undoes_no_later_commit` and `a_gap_outranks_a_forgotten_one_though_the_clocks_went_back` are expected to fail.
`a_voter_that_missed_a_second_gap_makes_a_majority_with_one_that_had_it` guards the last column.
