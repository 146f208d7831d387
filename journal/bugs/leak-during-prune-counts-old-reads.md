# A leak that was answered during a prune counted earlier reads

Script: `repro/open/design-leak_during_prune_marks_old_reads`.

**Found by** a model-run test of the design.

**How it showed.** An object whose only read came before the second leak was `read: true`.

**Cause.** A prune keeps the last leak's versions, so that its list stays. A revocation that joined the prune's job took them for its own. The pruned version, too, counted from the time of the prune.

**Fix.** From format 6 a revocation keeps earlier versions only if the list belongs to the open job. A pruned version is marked, and its time counts only while no other version is in the set.

**Test.** `test_a_leak_during_a_prune_counts_no_earlier_read` and `a_leak_that_joins_a_prune_counts_reads_from_its_own_revocation`.
