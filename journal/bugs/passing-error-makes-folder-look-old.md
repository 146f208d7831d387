# A passing error made a sound folder look old

Found by seed 1669 of the simulation.

**How it showed.** A node started while its reads failed, and was killed. A later start called `segments/` older than the rest, and became a new incarnation.

**Cause.** By the seed's log: the start could read neither the stamp nor its note, so it counted from zero. It wrote that into the folder, and ended before it had noted it.

**Fix.** Each start counts on from its disk counter, which is far above all that earlier starts wrote.

**What failed on the way.** The first guess was a stamp whose name had never been synced, so that a power cut took it back. The seed has no such cut, but a test showed that this can happen too.
So the folder is synced with a process's first stamp, and with the first after a failure.

**Cost.** None that was seen.

**Tests.** `a_start_that_cannot_read_its_stamps_counts_on_from_above_them` and `a_stamp_whose_name_was_never_synced_does_not_make_its_folder_look_old`. They fail without the fix and pass with it.
The seed draws other faults on later builds, so it was not replayed.
