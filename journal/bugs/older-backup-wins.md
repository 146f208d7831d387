# Of restored backups of different ages, the older can win

Found by a model-run test on real processes, with no script.

**How it shows.** With two voters restored from before a job and one from after it, the job's certificate was missing, and `status` did not name the third voter.

**Cause.** The founders never compared their backups, and the first leader committed its own.

**Fix.** Each says how far its backup goes. If they differ, one with the newest founds control alone, and the others join it. `skip-recovery` for a node with an older backup passes to that one.
A voter that was started empty, with no backup, counts as the oldest.

**The second fix.** A backup on a voter that was down at `skip-recovery` was passed over in silence. That voter now refuses to join, keeps its backup, and says how to restore from it. Merging two states was not tried, since their certificates may share serials. It costs that voter until an operator decides. `test_a_newer_backup_counts_though_its_voter_is_down_at_skip_recovery` follows the advice, and gets the lost list back.

**Tests.** `the_newest_of_the_restored_backups_counts`, and those in control's `driver/founding.rs`. The first failed with the fix switched off, and passes with it.
