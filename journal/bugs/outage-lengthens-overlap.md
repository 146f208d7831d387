# An outage lengthens an overlap that began under fast clocks

**Found by** a model's reading of the journal.

**How it showed.** An access key is rotated while every clock is ahead. The clocks are set right, and control is down for longer than the overlap. The old key then still works.

**Cause.** The overlap ends by its date, which is too late, or [by the steady clock](overlap-under-fast-clocks.md), which misses the time for which control is down.

**Fix.** Each renewal says how much downtime its machine has measured. From format 8, when that rises by over 2 s, control takes the rise off every running overlap, before it grants that lease.

**Not chosen.** An end on the least time. Control takes no measurement that is ahead of its wall clock, which is just the case after a founding under fast clocks.

**Cost.** A node that is the first to report an earlier outage ends later overlaps early by that much. Nothing measures an outage in which every machine reboots.

**Tests.** `test_an_overlap_that_began_under_fast_clocks_ends_during_an_outage` and `an_outage_counts_once_towards_an_overlap_and_only_if_it_came_after_the_rotation`.
