# An interrupted prune left jobs open

External script: `keys-interrupted_prune_leaves_jobs`. Found by a model-run test of the keys.

**How it showed.** Some tenants kept a revoked version with no destruction ordered, and a second prune passed them over.

**Cause.** The command sent the revocation and the destruction as two orders.

**Fix.** They are [one order](destruction-races-other-orders.md).

**Test.** `test_a_prune_that_is_interrupted_and_repeated_leaves_no_job_open` failed before the fix and passes with it. The script holds.
