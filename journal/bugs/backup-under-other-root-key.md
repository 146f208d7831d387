# Backup under other root key

**This is open.** A model-run test of recent fixes found it, with `break3-backup_under_other_voters_root_key`.

**How it shows.** `backup create` accepts another voter's root key as the backup key. After `root-key rotate`, nothing opens that backup, though it is listed as current.

**The cause, by reading.** `BackupKey::open` compares the key only with this node's root key.

**A proposed fix.** Refuse any root key's file for a new folder, as `backup public-key` does. Nothing was tried yet.

**The test.** `test_another_voters_root_key_is_no_backup_key` is expected to fail.
