# A small step after a correction of the clocks brings a wrong denial back

A model-run test of the fix for a founding under slow clocks found it. It has no script.

**How it showed.** A cluster starts under clocks that are behind, which are then set. A retention's date passes, and a delete gets 503 with the wait, as it should.
The clocks then step 3 s ahead, and the delete gets 403, though that step jumped over no date. Nothing ends early.

**Cause.** `SkippedDates` keeps one range. Each step moves its end to the present, so all the time since the first correction counts as skipped.

**Fix.** Each jump has its own range.

**Test.** `test_a_small_step_after_a_correction_of_the_clocks_costs_no_denial`, which failed before the fix.
