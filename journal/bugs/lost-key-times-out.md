# Requests under a lost key timed out

**How it showed.** A tenant's active key was on no key node. Each GET and PUT took 20 s, and then said "The store did not answer".

**Cause.** A key node gave the same error for a lost key as for a lease that it lacks for a moment. So the gateway tried again, which also used up the retries that all its tenants share.

**Fix.** From format 5, a key node says that a key is lost once every voter that could have it has looked in vain. A write then fails at once. A read first asks every holder that runs, since one may still have the data key in memory.
The answer stays a 503, because the key can be restored, and it names the cause.

**Tests.** `test_requests_under_a_lost_key_fail_at_once_until_a_rotation` failed before the fix. It loses the key by a restore; the loss with an abandoned voter takes the same path, and was not run.
`a_read_under_a_lost_key_ends_once_no_holder_that_runs_can_open_its_copy` has the holders' mixed answers.
