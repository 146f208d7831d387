# A backup could be made under another voter's root key

Found by a model-run test of recent fixes, as what was left of `repro/open/restore-backup_under_root_key_opens_with_nothing`.

**How it showed.** `backup create` took another voter's root key as the backup key. After `root-key rotate`, nothing opened that backup, though it was listed as current.

**Cause.** The command compared the key only with its own node's root key.

**Fix.** A new folder takes only a file that is marked as a backup key, as `backup public-key` does.

**Not chosen.** Going by the marker beside a root key, which a copy on another host lacks. Demanding the mark for existing folders too, which would stop the updates of every earlier release's backup.

**Cost.** An earlier release's backup key needed its first word changed, [until a later fix](old-backup-key-starts-no-folder.md).

**Test.** `test_another_voters_root_key_is_no_backup_key` failed before the fix.
