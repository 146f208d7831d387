# A crash's gap began after the read that it lost

Found by a model-run test of [the fix for clocks that step back](clock-step-hides-gap.md).

**How it showed.** A node's clock was 20 s ahead, and was set right. The node served a read and crashed within two seconds. Its gap began 20 s after that read, so a listing with `--until` had neither.

**Cause.** A node trusts its own clock up to 30 s ahead, so its last stored batch reached into the future. The segment that it begins after a step back died with it. A gap between two segments was widened at both ends if their dates were out of order, but the gap after the last segment only at its end.

**Fix.** One function now makes both kinds of gap.

**A second fix.** Once the node has started again, after the date that its batch had reached, nothing showed that its clock had been ahead. The gap then began up to 30 s late. `read` was not affected, since its search has no end.
Beginning every crash's gap 30 s earlier would have closed that, but would widen a stated limit. Trusting a clock less far ahead only moves the moment, and would date reads too early while control's leader stalls.

So from format 6 each batch says how far its end is ahead of the storage nodes' common time, if that is over 2 s, and a gap after it begins that much earlier. Records keep their dates.

**Cost.** A stall of control's leader looks like a lead, so a crash just then has a gap that is wider by the stall, and by 30 s at most.

**A third fix, which replaces the second.** If most clocks are ahead together, and are set back together, there is no lead to see. A recorded load showed that in three of 26 seeds.
So every gap after a stored batch begins 30 s earlier, which is the least step that control notes, and batches carry no lead. From format 7 the view keeps the last 16 larger steps back, and a gap that includes one, or ends just before it, reaches back over it.

At first that also reached back to before a new node had joined, which `test_a_node_that_joined_after_the_backup_has_no_gap_before_that` showed. It stops there.

A reader takes a segment that it did not list for a gap, which used to lie outside its window. With earlier beginnings it would not, so the listing goes on for as long as such a gap could reach back.

**Cost.** A crash's gap is 30 s wider than its loss. `read` is not affected, since its search has no end.

**Left.** A step back of over 30 s is not noted while control has no leader. It takes that, the step and a crash within 2 s of it to begin a gap late.

**Tests.** `test_a_crash_just_after_a_small_correction_has_its_read_in_the_gap`, `a_crashs_gap_begins_as_early_as_clocks_can_have_gone_back_unnoted`, `a_gap_that_begins_as_the_clocks_go_back_covers_their_earlier_dates` and `a_clock_that_went_back_hides_no_gap_and_makes_none`.
