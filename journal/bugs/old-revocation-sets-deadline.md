# A changed `job_deadline` counted from an earlier job's revocation

Script: `t4orders-old_revocation_sets_deadline.py`. Found by a model-run test of [the fix for a second leak's deadline](second-leak-inherits-deadline.md), which caused it.

**How it showed.** A finished job had run under clocks that were 30 days ahead. `job_deadline=2h` gave the next job 722 hours.

**Cause.** The latest revocation was taken to be the one with the greatest time.

**Fix.** It is found by the revision that the job keeps of it. Where it made no key version, as in a tenant's deletion, that of the newest revoked version counts.

**Test.** `no_earlier_revocation_under_a_clock_that_was_ahead_sets_a_deadline` fails without the fix and passes with it, and the script holds.
