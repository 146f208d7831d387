# Old backup loses exposure list

**This is open.** A model-run test of the operator's procedures found it, with `repro/open/operator-old_backup_loses_exposure_list`.

**How it shows.** Restoring a backup of format 4 loses the last job's exposure list. Update the backup after the upgrade.

**The cause, by reading.** `stage_restore` sets the newest format directly, so `keep_lists_of_format_4` never runs.

**A proposed fix.** Run the steps of each rise in a restore too. Nothing was tried yet.

**The test.** `test_a_restore_from_format_4_keeps_the_last_exposure_list` is expected to fail.
