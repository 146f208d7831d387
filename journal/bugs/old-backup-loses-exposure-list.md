# An old backup lost its exposure list

A model-run test of the operator's procedures found it, with `repro/open/operator-old_backup_loses_exposure_list`.

**How it showed.** After the restore of a backup of format 4, `exposure --serial` said that the last job's certificate had no list. After an upgrade it had one.

**Cause.** `stage_restore` set the newest format directly, and so skipped every step of a rise.

**Fix.** An upgrade and a restore both call `enter_format`. The rise to format 6 also gives the list back in a cluster that 0.2.0 restored, if the tenant has had no job since.

**Cost.** None.

**Tests.** `test_a_restore_from_format_4_keeps_the_last_exposure_list` and `a_restore_of_a_backup_of_format_4_keeps_the_last_jobs_list`.
