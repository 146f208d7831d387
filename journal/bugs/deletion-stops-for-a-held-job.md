# `tenant delete` said "refused", and deleted the tenant

**Found by** a model-run test of routine jobs. No release has it.

**Cause.** Each command that follows a job exits 3 when the sweep waits for a backup by hand, since a script would otherwise wait for good. A deletion needs no sweep, so it ended two seconds after the command had given up.

**Fix.** The command does not stop for that wait while the tenant is being deleted.

**Test.** `a_deletion_does_not_stop_for_a_job_that_waits_for_a_backup`, which failed before.
