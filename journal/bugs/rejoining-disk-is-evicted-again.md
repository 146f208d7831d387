# A disk was evicted again as it rejoined

A model-run test of disks found it.

**How it showed.** A replaced or resumed disk was evicted within 10 ms of `disk-erased`, once nine times in a row.

**Cause.** The outage for which it had been evicted ended only with a renewal. If the report of its erasure came first, the planner saw a member that was long overdue, and with no groups its eviction took 20 ms.

**Fix.** From format 6, an outage's clock starts again as an evicted node becomes a member.

**Not chosen.** The node could report its erasure only under a lease. But one whose first renewal still names a trouble would then be evicted at once too.

**Test.** `a_node_that_rejoins_before_its_first_renewal_has_all_of_evict_after_again`.
