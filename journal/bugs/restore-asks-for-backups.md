# During a restore, `status` asked for backups that could not be made

Found by a model that followed the manual.

**How it showed.** Before the storage nodes had started, it listed `backup-failing` for each voter, `backup-stale` and `order-unstored`. The last two advised `backup create`.

**Cause.** A restored control refuses backups until it has heard the disks. The voters counted each refusal as a failure.

**Fix.** The voters wait for that, and `status` says nothing of backups meanwhile.

**Test.** `status_asks_for_no_backup_while_a_restore_waits_for_the_storage_nodes` failed before the fix.
