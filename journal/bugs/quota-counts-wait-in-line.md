# Quotas wait behind other tenants' counts

**Found by** a model-run test of the limits.

**How it showed.** 600 tenants got a quota that they had passed. For minutes, another wrote far past its own, and a third that had deleted everything was still refused.

**Cause.** `enforce_quotas` runs eight counts at once, from a queue that it refills only when it is empty. A tenant that newly reaches its quota keeps its place while it sleeps for half a lease.

**Fix.** A count gives up its place once the ranges have answered. The line is renewed at each tick. Tenants that write or delete take turns with first counts and lapsed ones, since a strict priority would let forty busy tenants stop all others' counts.

**Cost.** The leader looks through the tenants each second, also while counts are waiting.

**Test.** `test_a_quota_is_enforced_though_many_tenants_reach_theirs` failed without the fix. `an_active_tenant_waits_for_one_routine_count_and_a_routine_one_keeps_its_place` checks the order.
