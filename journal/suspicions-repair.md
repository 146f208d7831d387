# Suspicions about repair

A model's reading raised four. [Fetches that time out for ever](bugs/fetch-times-out-for-ever.md) were real.

**A fill that hangs keeps its group closed.** Only read. It does, but not for good: control gives up any move after six times `evict_after`, which `a_move_is_aborted_if_its_target_loses_its_disk_or_it_is_stuck` checks.
Every call of a fill has a timeout, and a fill that fails for 30 s ends its move at once. So only a target whose disk hangs takes that long. A closed group still serves reads, and at most a third of the groups are closed, so writes go to the others.
Even that no longer holds. A node whose disk hangs reports it as a trouble, and control gives up a move to a sick node at once. `a_move_whose_targets_disk_hangs_opens_its_group_again_within_a_minute` shows that with no fix of its own.

**Repair spreads a forged copy with the right digest.** Only read, and true while its key is not revoked: a fetched record is checked against its checksum and its header's digest, and is not opened.
It replaces no sound copy, it is never served, and the first read or sweep marks it. But a move can take it from one member and then drop the leaver's good copy.
Making one takes the tenant's key, the node's sealing key and writing to a node's disk. That is a node that lies, which the promises leave out. It has [since been closed](bugs/forged-copy-spreads.md), for an unwrap of every copy that is moved.

**A job stood for 60 s at `too-few-copies` on slow disks.** It did not show again. In `a_job_ends_on_slow_disks_though_chunks_lack_their_second_copy`, every chunk has one copy and each disk job takes up to 1.5 s, and the job ends.
Two things could hold a survey there, and both are mended: the fetches above, and [full disks](bugs/damaged-copy-on-full-disk.md) that refused the missing copy.
