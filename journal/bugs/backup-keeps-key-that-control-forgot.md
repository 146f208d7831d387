# A backup keeps a destroyed key that a restored control never knew

Found by a model-run test of `restore --control` on real processes, with no script.

**How it shows.** A version is made after one backup, saved in a second, and destroyed. Control is restored from the first. `backup create` then refuses the second folder for good, and neither `backup list` nor `status` says that it holds a destroyed key.

**Cause.** Control recalls no fingerprint for such a version, and a backup's key is erased only by its fingerprint. Going by the number would be simple, but could erase the last copy of a live key whose number a restored control used again.

**Open.** `test_a_backup_gives_up_a_key_that_was_made_and_destroyed_after_the_restored_one` in `tests/clients/known_issues` is expected to fail.
