# After a restore, a certificate left out a backup that held the key

External script: `operator-offline_backup_missing_from_certificate`. Found by a model-run test of the operator's tools.

**How it showed.** A key that a backup had gained by `--offline` was destroyed after the restore. Neither the certificate nor `backup list` named the backup.

**Cause.** The saved state had the backup's record from its last finished online run.

**Fix.** Both ways of making a backup write its own record into the saved state. A restore marks every known backup as open, since any may have been updated later.

**Cost.** After a restore, certificates name each backup until it is updated. A cluster that lives on still does not learn of an offline backup.

**Test.** `a_restored_cluster_knows_what_an_offline_update_put_into_its_backup` failed before the fix and passes with it. The script holds.
