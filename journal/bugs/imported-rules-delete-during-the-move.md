# Imported rules deleted a version that the source had since put on hold

External scripts: `repro/open/user-lifecycle_deletes_during_import`. Found by a model-run test of the import.

**How it showed.** Keyfall expired an old version between two runs, and no later run could copy it again.

**Cause.** The first run turned the rules on, and they went by locks and tags that were only as fresh as the last run.

**Fix.** Only a run with `--final` copies rules, and only for a bucket with no other problem. Other runs name the buckets whose rules wait. They exit 0, so that a standby's script goes on working.

**Not chosen.** Copying the rules disabled. A later run could not tell those from rules that a client had disabled.

**Cost.** A move has one more step.

**Test.** `test_lifecycle_rules_wait_for_a_final_run_with_no_problem` failed before the fix.
