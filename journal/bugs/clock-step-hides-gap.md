# A clock that went back around a crash hid the access log's gap

Scripts: `repro/open/review-crash_and_slow_start_hide_reads`, `repro/open/known-clock_step_hides_access_log_gap`.

**Found by** model-run tests of the manual's stated limits.

**How it showed.** Reads just before a crash were in no record and no gap, and `read` was false.

**Cause.** A segment that had been written under a fast clock claimed the future, so the crash's gap began there. And if the next start was dated earlier, the gap's ends were swapped, so it ended where it should have begun.

**Fix.** One wrong clock [no longer dates anything](wrong-clock-hides-reads.md). If most clocks go back, the gateway begins a new segment. A gap whose ends are out of order is widened by 70 s each way, since a gateway stores a batch at least once a minute.

**Cost.** Such gaps are wider than the loss.

**Tests.** `test_a_start_under_a_slow_clock_hides_no_gap_of_a_crash`, `test_a_crash_after_a_clock_went_back_leaves_a_gap` and `a_clock_that_went_back_hides_no_gap_and_makes_none`.
The first two fail on b3f03b15, unless the record happens to be stored before the kill.
