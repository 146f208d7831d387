# A tenant passes its quota between counts

**Open.** It was a stated limit before a test showed it.

**How it shows.** A burst of 16 writes stores more than a quota of two objects.

**Cause.** Writes reserve nothing, and are refused only once a count has found the tenant at its quota.

**Test.** `test_a_burst_of_writes_does_not_pass_the_quota` is expected to fail.
