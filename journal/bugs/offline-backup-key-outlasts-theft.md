# A stolen backup key that was used only offline began a new backup

**Found by** a model's reading of [the fix for stolen backups](stolen-backup-gets-new-keys.md), and then a run.

**How it showed.** A backup was made with `--offline` under a new key, and reported as stolen. The incident said "That key is refused from now on". `backup create` then began a new folder under it, and exited 0.

**Cause.** Control learns a backup's key only from a run that reaches it, and so cannot bar this one.

**Fix.** A new key's [mark](../backups-by-key.md#a-key-that-control-does-not-know) names the newest incident at its making. After the theft of an unknown backup, only a key with that incident's mark, or a later one's, is taken.

**Cost.** A key that is made out of the cluster's reach needs `--after-incident` then, and a spare key from before the report no longer works.

**Tests.** `test_a_stolen_key_that_was_used_only_offline_begins_no_backup`. `whatever_operators_do_no_run_begins_under_a_stolen_key` now also steals keys that control has never seen.
