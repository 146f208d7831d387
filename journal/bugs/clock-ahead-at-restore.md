# A restore took the steady clock from a wall clock

External script: `leads-clock_ahead_at_restore_ends_retention`. Found by a model-run test of leads from reading the code.

**How it showed.** The key nodes' clocks were ahead during `restore --control`. A later jump of all clocks then ended a year's `COMPLIANCE` retention.

**Cause.** The reading was in the checkpoint, which a backup lacks, so the first command read the wall.

**Fix.** Control resumes from the backup's `uptime`. That is as old as the backup, so from format 4 each node keeps its last reading in `member`, and its first start after a restore raises the clock to it.

**Cost.** Ten bytes or so in a slot that each renewal writes anyway. If no node has a reading, retention is [late by the backup's age](old-format-restore-delays-dates.md).

**Test.** `a_restored_control_resumes_the_clock_that_its_nodes_last_had`. It fails without the fix and passes with it, and the script holds.
