# A wrong backup key seemed to pass its check

**Found by** a model that followed the manual as a new operator.

**How it showed.** The manual checks a backup key with `backup create` on the backup's folder. The operator gave `backup.dir`, which only holds that folder. The command made a second backup there under the wrong key, and exited 0.

**Fix.** It refuses a new backup in `backup.dir`, and names the voter's folder. A backup that is already there is still updated, since its destroyed keys must be erased.

**Test.** `a_backup_key_is_checked_on_the_voters_folder_and_not_on_the_one_above`.
