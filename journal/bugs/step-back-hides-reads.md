# Clocks that went back after a revocation made later reads `read: false`

**Found by** a model-run check of a recorded load. Release 0.3.0 has it too.

**How it showed.** Every clock was 600 s ahead during `reprotect`, and was then set right. Objects that were read in the next 600 s were in the access log, but were marked as unread.

**Cause.** Their records were dated before the revocation. The search began earlier after [a step ahead](wrong-clock-hides-reads.md), but not after a step back.

**Fix.** Control notes each step back with the newest job that had a list by then. For such a list, the search begins 30 s before the time to which the clocks went. A read that it finds only there makes `read` null for what is not known to be read. A restored control takes the steps from the disks' views.

**Rejected.**

| Option | Fault |
|---|---|
| Widen the search for any date that the step undid | After a step of 400 days, nearly every list of the next 400 days is null |
| Move the list's start back | A read under the fast clocks, before the revocation, becomes true |
| Note smaller steps | A stall of renewals looks the same, and would push real steps out of the 16 that are kept |
| Go by the order of a gateway's records | An idle gateway stores a batch only each minute, so it may have no date from after the revocation |

**Cost.** A tenant's later lists are exact only while they are its newest. An older one may be null while a list from before the step is kept.

**From format 8** [stamps](../order-of-reads.md) replace the noted steps, which missed a step of under 30 s, one while control had no leader, and all but the last 16.

**Tests.** `a_step_back_widens_the_search_for_reads_only_of_lists_from_before_it` and `a_restore_keeps_a_step_back_that_came_after_the_backup`.

`test_a_read_counts_though_every_clock_was_ahead_at_the_revocation` failed for 600 s before the first fix, and for 25 s before the stamps.
