# A full backup folder keeps a destroyed key

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** After a job, `backup create` on a full volume fails for lack of space, and the destroyed key's file stays.

**Cause.** It erases last, after the new keys and the state, so that an interrupted run leaves a backup that can be restored.

**Test.** `test_a_destroyed_key_is_erased_from_a_full_backup_folder` is expected to fail.
