# A restore forgot that a learner was evicted

Found by a model-run test of `restore --control` on real processes, with no script.

**How it showed.** A learner that was evicted after the backup was a member again, and got every key, if it started before the storage nodes, or if those started a moment before the voters.

**Cause.** Any key node that had started counted as wanted by the operator. And the newest view is read only once, which evicted nobody if no voter had registered yet.

**Fix.** Learners wait like storage nodes while control gathers, and no disk is read before a voter has started. The same for a voter [is open](evicted-voter-returns-during-restore.md).

**Tests.** `rule_14_a_learner_that_was_evicted_after_the_backup_stays_out_though_it_starts_first` and `rule_14_no_disk_is_read_before_a_voter_has_started`. Each fails with its part of the fix switched off, and passes with it.

**A third way.** The seeded restore found that a learner could still stay in. Its start in the backup was above the restored control's first, so it was taken for one that had started since.
Only voters, whose starts a restore resets, are now judged by that. `rule_14_a_restore_after_random_orders_loses_revives_and_reuses_nothing` failed in seed 44 before, and passes.
