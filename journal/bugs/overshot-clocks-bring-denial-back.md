# After clocks overshot, a delete past its retention's date got 403

A model-run test of an [earlier fix](second-clock-step-brings-denial-back.md) found it. It has no script.

**How it showed.** Clocks that were an hour behind were set an hour ahead, and then right. A retention that was set afterwards had passed its date, and the delete got 403 where it should get 503 with the time left. Nothing ended early.

**Cause.** A jump kept its end when the clocks stepped back. So dates that the corrected clocks had set counted as jumped over.

**Fix.** A jump ends no later than the clocks now show.

**Cost.** None.

**Test.** `dates_past_the_correction_of_an_overshoot_do_not_count_as_skipped` fails without the fix and passes with it. The finder's case holds.
