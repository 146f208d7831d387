# Status was silent when no backup had a live key

**How it showed.** A cluster with no backup listed no problem. After a job, one with a backup was told only that this held a destroyed key. A restore from it then read nothing, since the job had moved all data under a key that it lacked.

**Fix.** `status` has the warning `no-backup` while the newest key is in no backup, with a series of `keyfall_cluster_problems` and the alert `KeyfallNoBackup`. Any finished backup ends it. `backup-stale` now names both faults.

**Why a warning.** Every new cluster has it, and it fails no request. Monitors and tests take an empty `problems` for health, so as a problem it would have broken the first and made the second pass for the wrong reason. It is in a new list, `warnings`.

**Test.** `status_warns_while_a_live_key_is_in_no_backup` fails when the warning is left out.
