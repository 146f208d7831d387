# An outage lengthens an overlap that began under fast clocks

**Found by** a model's reading of the journal.

**How it showed.** An access key is rotated while every clock is ahead. The clocks are set right, and control is down for longer than the overlap. The old key then still works.

**Cause.** The overlap ends by its date, which is too late, or [by the steady clock](overlap-under-fast-clocks.md), which misses the time for which control is down.

**Proposed fix.** End it also by the downtime that is measured after it began. Too early is the safe side.

**Test.** `test_an_overlap_that_began_under_fast_clocks_ends_during_an_outage` is expected to fail.
