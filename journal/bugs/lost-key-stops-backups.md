# One lost key stopped every backup

Found by a model-run test of the operator's tools. Script: `t5ops-lost_key_stops_all_backups.py`.

**How it showed.** With one tenant's key lost for good, `backup create` always failed. Another tenant's destroyed key stayed in the folder, and a new folder could not be restored.

**Cause.** The command gave up on any key that its node lacked, as that usually passes.

**Fix.** If all voters that are up lack the key, it saves the rest, erases what was destroyed, and exits 1.

**Cost.** Such a backup is never recorded as finished, or it would pass for whole once the key is back. So `status` and certificates go on naming it.

**Test.** `tenants_from_after_the_backup_stop_neither_backups_nor_a_repeated_deletion`. It was seen to fail without the fix and to pass with it, and the script holds.
