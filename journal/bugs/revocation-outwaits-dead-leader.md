# A revocation outwaited a dead leader's lease too

External script: `known-revocation_over_six_seconds`. Found by a model-run test of the known issues.

**How it showed.** It took 8.2 to 8.6 s. The fence was right.

**Cause.** Acknowledgements of a fence were only in the leader's memory, so its successor waited for the dead leader's own lease.

**Fix.** From format 4 each logged renewal says which fences its node has stored, and any leader takes that as an acknowledgement.

**Cost.** A few bytes in each renewal.

**Test.** `a_revocation_does_not_outwait_a_dead_leader_that_had_stored_the_fence` fails without the fix and passes with it. The script holds.

**Expected failure.** `a_revocation_takes_under_six_seconds_though_the_leader_dies_before_it_stores_the_fence` shows what is left. A leader that cannot store the fence goes on renewing, and dies after 3 s. The revocation takes 8 s.
