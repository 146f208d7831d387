# An old disk beside an abandoned voter undoes a commit

**No fix is possible.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On Raft's test cluster, two voters of three commit an entry. One is abandoned, and the other starts on a copy of its disk from before. The group goes on without the entry.

**Cause.** No running voter has the entry, or any sign of it. Only [more acknowledgements for each write](../restart-proof.md), or refusing the order, would keep it.

**Why no rule can keep it.** Take a second history, in which the entry was never proposed, and the second voter only lost power. The two voters that run have the same disks and get the same messages in both. The order must give a leader in the second, so it gives one in the first, with the same log.
For the same reason they cannot detect the loss. The order says beforehand that it may happen.

Acknowledging on every voter would keep the entry, but one dead node would then stop all writes. On four of five, it would take one more old disk, and a range would no longer serve through two failed nodes.

**Test.** `a_commit_outlasts_an_old_disk_beside_an_abandoned_voter` is expected to fail.
