# One range that gave no count lifted its tenant's quota

Script: `clients-cut_off_node_ends_quota`. A model-run test with real clients found it.

**Shown.** Beside a leader that was cut from the key nodes, a tenant stored 26 MB under a quota of 2 MB. Another was still refused 70 s after it had deleted its data.

**Cause.** A count waited 100 s for every range, and then dropped what the others had found.

**Fix.** While a storage node is unfit, a slow count of a tenant that writes is joined by short ones. If the ranges that answer reach the quota by themselves, it is enforced.

That left two faults. What the silent range held did not count, and no partial count could show that a tenant was below its quota again. So control's leader now remembers each range's last count, and a silent range stands at that. A figure from before a delete can lift a refusal, but not cause one. Short counts also begin after 30 s if every node is fit. A first version made them for idle tenants too, which `a_count_that_does_not_end_holds_up_no_other_quota` caught.

**Cost.** Such a tenant is counted every 10 s meanwhile, if it writes or deletes.

**Left.** A new leader remembers nothing, and a range that splits as it falls silent has no figure. A refusal then lasts as long as the silence. A delete just before the silence keeps that range's data from counting. An overwrite by a smaller object is not reported as a delete, so the larger one can still count.

**Test.** `a_range_that_gives_no_count_does_not_lift_the_quota_on_the_others`, `a_range_that_gives_no_count_holds_what_it_held` and `what_may_have_been_deleted_before_a_range_fell_silent_refuses_nobody`.

**Expected failure.** `a_silent_range_counts_though_the_tenant_deleted_something_before` shows what is left.
