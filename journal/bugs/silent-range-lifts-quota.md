# One range that gave no count lifted its tenant's quota

Script: `clients-cut_off_node_ends_quota`. A model-run test with real clients found it.

**Shown.** Beside a leader that was cut from the key nodes, a tenant stored 26 MB under a quota of 2 MB. Another was still refused 70 s after it had deleted its data.

**Cause.** A count waited 100 s for every range, and then dropped what the others had found.

**Fix.** While a storage node is unfit, a slow count of a tenant that writes is joined by short ones. If the ranges that answer reach the quota by themselves, it is enforced.

That left two faults. What the silent range held did not count, and no partial count could show that a tenant was below its quota again. So control's leader now remembers each range's last count, and a silent range stands at that. A figure from before a delete can lift a refusal, but not cause one. Short counts also begin after 30 s if every node is fit. A first version made them for idle tenants too, which `a_count_that_does_not_end_holds_up_no_other_quota` caught.

**Cost.** Such a tenant is counted every 10 s meanwhile, if it writes or deletes.

**A second fix.** A new leader remembers nothing, and a range that splits as it falls silent has no figure. A refusal then lasted as long as the silence, whatever the tenant deleted. Now the tenant's next delete has it judged by the figures that there are. `a_delete_ends_a_refusal_that_rests_on_a_range_whose_figure_is_lost` shows it.

**Why no answer is exact.** What a range committed between its last count and its silence is known only to that range. Control must either refuse a tenant for data that may be gone, or admit one that may be full, and it admits. The expected failure and `what_may_have_been_deleted_before_a_range_fell_silent_refuses_nobody` tell it the same: a delete somewhere, and then silence. Reporting where each delete fell would send names to the key nodes, and help only tenants that delete in few ranges.

**A third fix.** The size of a delete can be reported without its name. From format 6 the catalog's reply to a PUT, a delete, a completion or an expiry says what it freed, and the gateway adds that up for control. A silent range then stands at its last count, less all that was freed anywhere before it fell silent. That is never more than it holds, so nobody is refused for it. It also ends the wrong refusal after an overwrite by a smaller object, which was not reported at all.
It costs a few bytes in each reply that frees something.

**Left.** A silent range's data does not count if it has no figure, as under a new leader, or if the size of one delete before the silence is unknown. That includes a delete that timed out in that very range, which may have freed all of it, so no sound bound exists. The tenant can then pass its quota by what that range holds.
A part that is replaced by a smaller one, and an overwrite with no known outcome, are not reported as freeing anything.

**Test.** `a_range_that_gives_no_count_does_not_lift_the_quota_on_the_others`, `a_range_that_gives_no_count_holds_what_it_held` and `what_may_have_been_deleted_before_a_range_fell_silent_refuses_nobody`.
For the third fix: `a_silent_range_counts_with_all_but_what_was_deleted_or_overwritten_before`, `one_delete_of_unknown_size_voids_what_is_known_of_the_others` and `a_reply_tells_what_its_change_has_freed_from_format_6`.

**Expected failure.** `a_silent_range_counts_though_the_tenant_deleted_something_before` shows what is left, with a delete of unknown size.
