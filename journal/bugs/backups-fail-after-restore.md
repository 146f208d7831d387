# Backups failed after a restore

A model-run test of restores found it, with `repro/open/restore-automatic_backups_stop_after_restore`.

**How it showed.** The credential key was replaced after the backup. After a restore, only the voter that was given a newer backup's keys kept its own backup current. The others stayed `backup-failing`.

**Cause.** A restored control makes a new credential key under the lost one's number, so no voter fetches the lost one. An update refuses a newer folder with a key that the node lacks.

**Fix.** An update goes on past a later credential key whose number control has given to another, and keeps its file. The first credential key is never excused, since the sealing keys derive from it.

**Cost.** None.

**Tests.** `test_automatic_backups_go_on_after_a_restore_past_a_new_credential_key`.
`test_two_credential_keys_under_one_number_cost_no_secret` demanded the refusal that was this bug. It now demands that the backup keeps both keys after each voter's update.
