# A returning voter can outvote a later recovery

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**Cause.** Only [the date](lost-orders-heard-too-late.md#the-second-loss) puts the term after a gap above that of an earlier gap which the voters have forgotten. Under clocks that went back, the later term is the lower.

**Not shown.** The test has only that choice of terms. No cluster has been seen to lose a write by it.

**Options, judged on paper.** Both gaps acknowledged writes that the other lacks, so one side's are lost under any rule. The case needs `trust_syncs` or `skip-recovery` beside a disk that went back, since nobody answers an abandoned voter.

| Option | Verdict |
|---|---|
| Another choice of term | The voters of the second gap know nothing of the first. Their term depends only on their disks and clocks, and the same disks and clocks could have come first |
| A term from the storage nodes' views | It helps only control, and only if a node that saw the first gap answers |
| Give no vote to a log whose last term is a gap ahead | A voter that was itself left out of a sound gap sees just that. It would refuse the only log with the latest writes, and two voters of three would not serve |
| The returning voter compares its log with the others' | It finds that they differ, but not which came later. It does the same after a sound gap whose other members have gone back |

**Test.** `a_gap_outranks_a_forgotten_one_though_the_clocks_went_back` is expected to fail.
