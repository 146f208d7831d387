# An old disk beside an abandoned voter undoes a commit

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On Raft's test cluster, two voters of three commit an entry. One is abandoned, and the other starts on a copy of its disk from before. The group goes on without the entry.

**Cause.** No running voter has the entry, or any sign of it. Only [more acknowledgements for each write](../restart-proof.md), or refusing the order, would keep it.

**Test.** `a_commit_outlasts_an_old_disk_beside_an_abandoned_voter` is expected to fail.
