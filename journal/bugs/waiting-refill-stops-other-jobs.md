# A refill that waits holds up other tenants' jobs

**Found by** the design's own list of limits.

**How it showed.** Under a code, a refill waits for one tenant's chunk. Another tenant's job then gets no proof, though all its shards read.

**Cause.** A member does not count in a group until its refill has ended, and the group has fewer than `safe` without it.

**Proposed fix.** Let a member that is still refilling confirm the shards that it has, as a deputy does.

**Test.** `test_a_refill_that_waits_for_a_shard_holds_up_no_other_tenants_job` is expected to fail.
