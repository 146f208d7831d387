# Quotas wait behind other tenants' counts

**Found by** a model-run test of the limits.

**How it showed.** 600 tenants got a quota that they had passed. For minutes, another wrote far past its own, and a third that had deleted everything was still refused.

**Cause.** `enforce_quotas` runs eight counts at once, from a queue that it refills only when it is empty. A tenant that newly reaches its quota keeps its place while it sleeps for half a lease.

**Proposed fix.** Give up the place once the ranges have answered. Refill the queue at each tick, with tenants that may have crossed their quota first.

**Test.** `test_a_quota_is_enforced_though_many_tenants_reach_theirs` is expected to fail.
