# An old voter that came back early stopped a restore

Found by a model-run test of `restore --control` on real processes, with no script.

**How it showed.** Two restored voters waited for the third, which came back on its old disk. Control never had a leader, and `skip-recovery` did nothing.

**Cause.** The old voter said that control was founded, so the restored ones gave up founding it for good.

**Fix.** To a restored voter, one of the backup's own control counts as silent unless it leads a majority. So `skip-recovery` founds control, and the old voter gives way.

**Test.** `an_old_voter_that_is_back_before_control_is_founded_does_not_stop_the_restore`. It fails with the fix switched off, and passes with it.
