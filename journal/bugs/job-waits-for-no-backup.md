# A job moved data under a key that no backup had

A model found it by reading the code, and it was a stated limit before a test showed it.

**How it showed.** Write an object, make a backup, run `reprotect`, and restore every voter from that backup. The object cannot be read, though it is older than the backup.

**Cause.** The sweep waited for no backup, so that [a failed backup volume could not hold up the answer to a leak](../automatic-backups.md).

**Fix.** From format 6 a voter tells control that it keeps a backup, after each good update, and takes that back once it is failing or has no `[backup]` table. While such a voter is up, a new active version of a tenant with an open job marks that tenant in the view, and nodes treat the mark as a pause.
Any backup that finishes with the key ends it. So does the last such voter's failure or lapse, which is audited. The revocation and its fence never wait.

**What failed on the way.** The first version held the sweep until an admin's order, even if every backup failed. That broke the promise that jobs go on beside a full, gone or hung volume, and three fault tests with it, so it was taken back.

**Not chosen.** To go by the voters' reports to the leader. A new leader has none, and the mark must be in the same view as the revocation.

**Cost.** A job begins one backup update later, or 30 s later if every folder has just begun to hang.

**The second fix.** From format 7 a sweep also waits if all backups are made by hand, and moves of groups wait with it. See [the decision](../backups-by-hand.md).

**Left.** Nothing waits without any backup, and [only a routine job](routine-job-ignores-failing-backups.md) while all automatic ones fail. New writes, repairs and evictions use a new key before a backup has it.

**Tests.** `in_format_7_a_sweep_is_held_only_while_a_working_voters_backup_lacks_its_key` fail without the wait, and pass with it. So does `test_a_job_leaves_no_data_under_a_key_that_no_backup_has`, for a backup by hand.
