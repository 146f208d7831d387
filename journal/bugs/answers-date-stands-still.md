# An answer's `Date` did not follow the clock

**Found by** a recorded load under clock faults. The clocks jumped 400 days while a HEAD was being read. The node rightly refused it as skewed, but its `Date` was from before the jump, so the 403 had no visible cause.

**Cause.** Hyper caches the date for each thread as it begins to read a request, and renews it only once the wall clock has passed it. After a step back, it therefore stays in the future for as long as the step was. SDKs correct their signatures by that header.

**Fix.** The gateway dates each answer itself. That costs one reading of the clock and one short string.

**Test.** `test_an_answer_has_the_right_date_once_a_fast_clock_is_corrected`.
