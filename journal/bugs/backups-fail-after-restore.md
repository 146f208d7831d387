# Backups fail after restore

**This is open.** A model-run test of restores found it, with `repro/open/restore-automatic_backups_stop_after_restore`.

**How it shows.** If the credential key has changed since the backup, other voters' automatic backups keep failing. Only the voter that got the newer keys keeps its backup current. `status` shows it.

**The cause, by reading.** A restored control makes a new credential key under the lost one's number, so no voter fetches the lost one, and `back_up_keys` refuses the folder that has it.

**A proposed fix.** Let an update go on past such a key. Nothing was tried yet.

**The test.** `test_automatic_backups_go_on_after_a_restore_past_a_new_credential_key` is expected to fail.
