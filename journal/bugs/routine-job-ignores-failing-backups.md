# A routine job went on while every backup failed, and no entry said so

**How it showed.** The automatic backups were failing when a standing order came due. Within 91 ms the cluster had moved all data under a key that no backup had, and destroyed the old one. The audit had no `sweep-without-backup`, nor had it for a `reprotect` that began then.

**Cause.** A job was marked as waiting only if somebody could update a backup, and only the end of a wait was audited. That end, which is meant for the answer to a leak, also applied to routine jobs.

**Fix.** From format 7, a job that gets a key while every backup fails is treated as if they had failed just afterwards. A real job goes on at once, with the entry. A routine job waits, whenever the backups began to fail, and shows `backup-needed`. A backup of the key ends that, and so do `--without-backup`, a leak that joins the job, and forgetting every backup. Standing orders begin no job meanwhile, since clients would write under the new key at once.

**Cost.** Keys can pass the age of a standing order while backups fail. Drains wait beside a held job, as with [backups by hand](../backups-by-hand.md).

**Since then.** From format 8 [every job waits](sweep-goes-on-without-backup.md).

**Tests.** `a_job_that_begins_while_every_backup_fails_is_audited_from_format_7`, `in_format_7_a_routine_job_waits_for_a_failing_backup_until_an_operator_or_a_leak_ends_that`, `in_format_7_a_leak_that_a_restore_recalls_ends_a_routine_jobs_wait_for_a_failing_backup` and `a_standing_order_begins_no_job_while_every_backup_fails`.
