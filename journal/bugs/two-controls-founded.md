# A restore founded two controls

Suspected by a model that read [the fix for backups of different ages](older-backup-wins.md), and shown on the simulated network. It has no script.

**How it showed.** Two voters had a backup from before a third was added, and could not call that one, which had a newer backup. Each side founded a control, and both had a leader.

**Cause.** The voter with the newest backup founded alone as soon as it had heard the others. It took for granted that they had heard it too.

**Fix.** Each says whether it has heard of a newer backup. The newest waits while most of an older backup's founders have not, and `skip-recovery` passes to it only from one that has.

**Cost.** Voters that cannot reach the newest backup found control from their own, as they would if it came late.

**Tests.** `voters_that_cannot_reach_the_one_with_the_newest_backup_get_no_rival` failed with the fix switched off, and passes with it. `the_newest_backup_founds_nothing_beside_those_that_may_found_without_it` has the decisions.
