# A stolen backup key that was used only offline begins a new backup

**Found by** a model's reading of [the fix for stolen backups](stolen-backup-gets-new-keys.md), and then a run.

**How it showed.** A backup was made with `--offline` under a new key, and reported as stolen. The incident said "That key is refused from now on". `backup create` then began a new folder under it, and exited 0.

**Cause.** Control learns a backup's key only from a run that reaches it, and so cannot bar this one.

**Proposed fix.** Have a voter note the keys of its offline backups, and tell control at its next start. Until then, the incident should not say that an unknown key is refused.

**Test.** `test_a_stolen_key_that_was_used_only_offline_begins_no_backup` is expected to fail.
