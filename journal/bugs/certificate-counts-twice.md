# A certificate could count objects twice

Suspected from reading, and shown on the state machine. It has no script.

**How it showed.** Two findings of one survey overlapped, as after a range had reported, merged and split elsewhere. Both were added up.

**Cause.** Their spans prove the whole, but counts cannot be cut to fit.

**Fix.** From format 4 a job whose findings overlap surveys again.

**Cost.** One more survey in that case.

**Test.** `a_certificate_counts_nothing_twice_though_ranges_merged_and_split_during_the_survey` fails without the fix and passes with it.
