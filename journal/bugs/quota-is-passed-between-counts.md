# A tenant passes its quota between counts

**Open.** It was a stated limit before a test showed it.

**How it shows.** A burst of 16 writes stores more than a quota of two objects.

**Cause.** Writes reserve nothing, and are refused only once a count has found the tenant at its quota.

**Why it stays.** A tenant's writes commit in many ranges, so only a reservation before each write could be exact. Through control, that makes every write of a tenant with a quota wait for one leader, which must count anew after each election. In shares that gateways hold, it refuses a write while another gateway holds the rest, and loses a crashed gateway's share until the next count. Either refuses some writes below the quota, in place of admitting some above it. Neither was built.

**Test.** `test_a_burst_of_writes_does_not_pass_the_quota` is expected to fail.
