# Of restored backups of different ages, the older can win

Found by a model-run test on real processes, with no script.

**How it shows.** With two voters restored from before a job and one from after it, the job's certificate was missing, and `status` did not name the third voter.

**Cause.** Not traced. The restored voters seem to elect a leader without comparing their backups.

**Open.** `test_the_newest_of_the_restored_backups_counts` in `tests/clients/known_issues` is expected to fail.
