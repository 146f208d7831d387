# Learner never starts after restore

**This is open.** A model-run test of restores found it, with `repro/open/restore-learner_hangs_upgrade_of_restored_cluster` and `repro/open/restore-learner_never_starts_after_old_backup`.

**How it shows.** A key learner never starts after the upgrade from format 4, if control was ever restored. The format then stays 4. The same happens after a backup of that format is restored, and objects under a key that only the learner has are unreadable meanwhile. `node evict` makes it hand the key over.

**The cause, by reading.** `refuse_other_clusters` waits for a view before the node registers, but a restored control shows a closed start no view until it registers.

**A proposed fix.** Let a key node that is still a member see the view first. Nothing was tried yet.

**The test.** `test_a_key_learner_starts_after_a_restore_from_format_4` is expected to fail.
