# A full backup folder kept a destroyed key

A model found it by reading the code, and it was a stated limit before a test showed it.

**How it showed.** After a job, `backup create` on a full volume failed for lack of space, and the destroyed key's file stayed.

**Cause.** It erases last, after the new keys and the state, so that an interrupted run leaves a backup that can be restored.

**Fix.** A run that fails for lack of space erases the destroyed keys all the same, which takes no space. The checks of the folder's cluster, age and backup key have all passed by then.

**Cost.** The folder's old state still names the key, so a restore from it reports that key as missing, and restores the rest. Control goes on listing the folder as holding the key until a run has finished.

**On btrfs and ZFS** no overwrite erases anything, and the audit said `erase-from-backup` all the same. From format 6 it says `delete-from-backup` there, and `backup create` warns.
To refuse such folders would have stopped working backups, and to turn copy-on-write off is undone by the snapshots for which people choose those systems.

**Tests.** `test_a_destroyed_key_is_erased_from_a_full_backup_folder` and `test_a_backup_on_btrfs_is_not_said_to_have_erased_a_key`.
