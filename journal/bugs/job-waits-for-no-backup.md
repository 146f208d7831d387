# A job moves data under a key that no backup has

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** Write an object, make a backup, run `reprotect`, and restore every voter from that backup. The object cannot be read, though it is older than the backup.

**Cause.** The sweep waits for no backup, so that [a failed backup volume cannot hold up the answer to a leak](../automatic-backups.md).

**Test.** `test_a_job_leaves_no_data_under_a_key_that_no_backup_has` is expected to fail.
