# A backup keeps a destroyed key that a restored control never knew

Found by a model-run test of `restore --control` on real processes, with no script.

**How it shows.** A version is made after one backup, saved in a second, and destroyed. Control is restored from the first. `backup create` then refuses the second folder for good, and neither `backup list` nor `status` says that it holds a destroyed key.

**Cause.** Control recalls no fingerprint for such a version, and a backup's key was erased only by its fingerprint.

**Fix.** A number counts where control has no fingerprint for a destroyed version. Its destruction proved that no object needs any key of that number, and key nodes already erase by number.
A version that control knows under another fingerprint still spares the backup's key. Known backups are named as holding a destroyed key once such a version is recalled.

**A second step.** No storage node knew of backups, so a folder that was first used after the restored backup was named only once `backup create` had run on it. From format 6 the view has the backups' places.
A restored control lists each that it did not know as holding a destroyed key, since it cannot tell, until the folder's next update. The test is `test_a_restore_lists_a_backup_that_was_begun_after_the_restored_one`.

**Test.** `a_backup_gives_up_a_key_that_was_made_and_destroyed_after_the_restored_one`. It failed with the fix switched off, and passes with it.
