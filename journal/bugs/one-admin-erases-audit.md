# One admin can erase the audit

**Found by** the design's own list of limits.

**How it showed.** An admin who can read the audit's files archives them, and deletes the folder. The voters and the automatic backups then drop those chains. The audit names that admin.

**Cause.** The order proves only that its giver had a copy.

**Fix.** Automatic backups keep archived chains. A voter with such a backup erases a chain only after one more update, or the latest entries would be in none. If that update fails or takes 30 s, it erases all the same, since its disk may be filling.

**Not chosen.** Dropping them once a second token agrees. An admin can add a token. Deleting the files takes write access to the backup's volume, which no token gives.

**Cost.** An automatic backup grows with the audit until somebody deletes those files. A cluster with no automatic backup has no further copy.

**Test.** `test_a_backup_keeps_the_audit_that_one_admin_has_archived`.
