# An interrupted prune leaves jobs open

Script: `repro/cases/keys-interrupted_prune_leaves_jobs.py`. Found by a model-run test of the keys.

**How it shows.** Some tenants kept a revoked version with no destruction ordered, and a second prune passed them over.

**Cause.** The command sends the revocation and the destruction as two orders (`operate/prune.rs`).

**Open.** `test_a_prune_that_is_interrupted_and_repeated_leaves_no_job_open` in `tests/clients/known_issues` is expected to fail.
