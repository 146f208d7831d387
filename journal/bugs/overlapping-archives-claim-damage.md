# Two archives to one folder called an intact audit damaged

Found by a model-run test of the evidence.

**How it showed.** With two runs of `audit archive` at once, 7 of 50 exited 1 and said that a copy was damaged. No entry was lost. By reading, a run could also have cut off what it took for a torn end of a chain that the other had finished.

**Cause.** The folder had no lock, so each run found files that had grown under it.

**Fix.** A run takes the lock that backups take on their folders, and waits for it. A refusal would have failed a timer's run beside an automatic backup.

**Test.** `an_archive_waits_for_another_that_is_at_work_in_its_folder`.
