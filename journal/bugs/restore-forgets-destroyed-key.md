# Restore forgets destroyed key

**This is open.** A model-run test of recent changes found it, with `repro/open/review-restore_forgets_destroyed_key`.

**How it shows.** `key list` and `key find` lack a version that was made and destroyed since the backup.

**The cause, by reading.** `recall_tenant` learns only of live keys.

**A proposed fix.** Keep destroyed versions' fingerprints and dates in the stored view. Nothing was tried yet.

**The test.** `test_a_version_that_was_destroyed_since_the_backup_stays_listed` is expected to fail.
