# One range that gave no count lifted its tenant's quota

Script: `clients-cut_off_node_ends_quota`. A model-run test with real clients found it.

**Shown.** Beside a leader that was cut from the key nodes, a tenant stored 26 MB under a quota of 2 MB. Another was still refused 70 s after it had deleted its data.

**Cause.** A count waited 100 s for every range, and then dropped what the others had found.

**Fix.** While a storage node is unfit, a slow count of a tenant that writes is joined by short ones. If the ranges that answer reach the quota by themselves, it is enforced.

That left two faults. What the silent range held did not count, and no partial count could show that a tenant was below its quota again. So control's leader now remembers each range's last count, and a silent range stands at that. A figure from before a delete can lift a refusal, but not cause one. Short counts also begin after 30 s if every node is fit. A first version made them for idle tenants too, which `a_count_that_does_not_end_holds_up_no_other_quota` caught.

**Cost.** Such a tenant is counted every 10 s meanwhile, if it writes or deletes.

**A second fix.** A new leader remembers nothing, and a range that splits as it falls silent has no figure. A refusal then lasted as long as the silence, whatever the tenant deleted. Now the tenant's next delete has it judged by the figures that there are. `a_delete_ends_a_refusal_that_rests_on_a_range_whose_figure_is_lost` shows it.

**Why no answer is exact.** What a range committed between its last count and its silence is known only to that range. Control must either refuse a tenant for data that may be gone, or admit one that may be full, and it admits. The expected failure and `what_may_have_been_deleted_before_a_range_fell_silent_refuses_nobody` tell it the same: a delete somewhere, and then silence. Reporting where each delete fell would send names to the key nodes, and help only tenants that delete in few ranges.

**Left.** Without a figure, a silent range's data does not count. A delete just before the silence keeps that range's data from counting. An overwrite by a smaller object is not reported as a delete, so the larger one can still count.

**Test.** `a_range_that_gives_no_count_does_not_lift_the_quota_on_the_others`, `a_range_that_gives_no_count_holds_what_it_held` and `what_may_have_been_deleted_before_a_range_fell_silent_refuses_nobody`.

**Expected failure.** `a_silent_range_counts_though_the_tenant_deleted_something_before` shows what is left.
