# Noncurrent days start again

A model-run test of S3 found it, with `repro/open/s3-old_version_never_expires_beside_shorter_rule`.

**How it showed.** A version's noncurrent days start again whenever the version after it is removed. Beside a shorter rule it may never expire.

**The cause.** A version did not keep the time at which it became noncurrent, so the nearest newer one that was left counted.

**The fix.** From format 6, a version that goes while a newer one stays hands its date and steady time down to the next older, unless that has such a time already. Rules, clients' deletes and overwrites of the null version all do that. A version loses the time when it becomes the latest again, whatever the command's format, so nothing expires early.

Storing the time at each overwrite was rejected. It would lengthen every noncurrent row, and do nothing for versions that were replaced before the upgrade.

**The cost.** The removal of a noncurrent version costs a seek, and may rewrite one row. A successor that went before format 6 has left no time.

**The test.** `test_a_version_expires_though_its_successors_keep_expiring` failed without the fix and passes with it. The script and its control hold. `noncurrent_days_run_on_when_the_next_version_goes` and `a_version_that_was_the_latest_again_gets_all_its_noncurrent_days` check the very millisecond.
