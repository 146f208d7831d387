# A job moved data under a key that no backup had

A model found it by reading the code, and it was a stated limit before a test showed it.

**How it showed.** Write an object, make a backup, run `reprotect`, and restore every voter from that backup. The object cannot be read, though it is older than the backup.

**Cause.** The sweep waited for no backup, so that [a failed backup volume could not hold up the answer to a leak](../automatic-backups.md).

**Fix.** From format 6 a voter tells control that it keeps a backup. While one such backup exists, a new active version of a tenant with an open job marks that tenant in the view, and nodes treat the mark as a pause.
Any backup that finishes with the key ends it, one by hand too. So does `sweep resume --without-backup`, and the last keeper's start without a `[backup]` table. The revocation and its fence never wait.

**Not chosen.**

- To go by the voters' reports to the leader. A new leader has none, and the mark must be in the same view as the revocation.
- To let a plain `sweep resume` end the wait. Whoever lifts a pause, perhaps of all tenants, would accept a loss unawares.
- A time limit, since no timer may accept a loss.

**Cost.** A job begins one backup update later. If every backup fails, the leaked key stays useful until an admin acts.

**Left.** Without automatic backups nothing waits: no update is to come, so every job would hang. `test_a_job_leaves_no_data_under_a_key_that_no_backup_has` is still expected to fail for that.
New writes, repair and compaction use a new key before a backup has it.

**Tests.** `a_job_moves_no_data_under_a_key_that_the_backups_lack` and `no_job_waits_for_backups_that_no_voter_keeps_any_more`. Three tests that a job ends beside failing backups now first take a way out.
