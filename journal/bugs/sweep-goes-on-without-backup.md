# A sweep moved all data under a key that no backup had

**Found by** a model's reading of the manual and the code, and once in a model-run test.

**How it showed.** A leak's job went on once every automatic backup had failed twice, or had taken 30 s, though it was sound. A job that a restore recalled from the disks' traces waited for none. Nor did one that opened during the first backup's run. The loss of the key nodes then lost the tenant's data.

**Cause.** Control ended the wait whenever no voter said that its backup worked, and a slow voter said that it did not. The mark was set by orders, not where a job opens.

| Option | Verdict |
|---|---|
| Go on after a longer time | A timer would accept a possible loss |
| Wait, and tell the operator at once | Chosen. The revocation is in force meanwhile, and one audited order ends the wait |

**Fix.** From format 8 a job is held wherever it opens or gets a key, and when the first backup ends without that key. Only a backup of the key, `--without-backup` or forgetting every backup ends that. A restore keeps the lost control's word on the same version. A slow update is reported as `backup-slow`, and as no failure. `status` has the problem `backup-needed`, whose alert has no delay.

**Cost.** A broken backup keeps a leaked key useful until somebody acts, and holds up drains meanwhile. A job that had gone on before the format rose is not held again.

**Tests.** `once_there_is_a_backup_no_sweep_runs_under_a_key_that_it_lacks_unless_an_admin_says_so`, `a_job_that_a_restore_recalls_waits_unless_the_lost_control_had_let_it_go`, `a_job_beside_failing_or_slow_backups_says_at_once_what_it_waits_for`, and in `automatic_backups` the tests of folders that hang or are gone.
