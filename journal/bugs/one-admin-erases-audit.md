# One admin can erase the audit

**Found by** the design's own list of limits.

**How it showed.** An admin who can read the audit's files archives them, and deletes the folder. The voters and the automatic backups then drop those chains. The audit names that admin.

**Cause.** The order proves only that its giver had a copy.

**Proposed fix.** Keep archived chains in the automatic backups until a second token agrees.

**Test.** `test_a_backup_keeps_the_audit_that_one_admin_has_archived` is expected to fail.
