# A revocation outwaits a dead leader's lease too

Script: `repro/cases/known-revocation_over_six_seconds.py`. Found by a model-run test of the known issues.

**How it shows.** It took 8.2 to 8.6 s. The fence was right.

**Cause.** Acknowledgements of a fence are only in the leader's memory, so its successor waits for the dead leader's own lease (`driver/leases.rs`).

**Open.** `test_a_revocation_does_not_outwait_a_leader_that_stored_the_fence` in `tests/clients/known_issues` is expected to fail.
