# A learner never started after a restore

A model-run test of restores found it, with `repro/open/restore-learner_hangs_upgrade_of_restored_cluster` and `repro/open/restore-learner_never_starts_after_old_backup`.

**How it showed.** In a cluster whose control was ever restored, a key learner never started after the upgrade from format 4, so the format stayed 4. The same followed the restore of a backup of that format.

**Cause.** A key node whose volumes have no superblock checks them against the view before it registers. A control that was ever restored showed no view to a key node whose start was closed, and only a registration opens it.

**Fix.** A key node that has no view yet may read one whenever control would let it register. So an evicted learner still sees nothing while control waits for the storage nodes, and a process from before the restore gets no update.

**Cost.** None.

**What is left.** Voters of the old release still refuse. So a learner that is upgraded before every voter waits until one is, and its log says so. Registering first would write the node's name into a volume that may be another cluster's.

**Tests.** `test_a_key_learner_starts_after_a_restore_from_format_4` and `a_learner_may_check_its_volumes_once_control_knows_that_it_was_not_evicted`.
