# A revocation outwaited a dead leader's lease too

External script: `known-revocation_over_six_seconds`. Found by a model-run test of the known issues.

**How it showed.** It took 8.2 to 8.6 s. The fence was right.

**Cause.** Acknowledgements of a fence were only in the leader's memory, so its successor waited for the dead leader's own lease.

**Fix.** From format 4 each logged renewal says which fences its node has stored, and any leader takes that as an acknowledgement.

**Cost.** A few bytes in each renewal.

**Test.** `a_revocation_does_not_outwait_a_dead_leader_that_had_stored_the_fence` fails without the fix and passes with it. The script holds.

## A leader that dies before it has stored the fence

It went on renewing, and its successor waited for the last of those leases. The revocation took 8 s.

**Fix.** No lease that is granted after a fence can be used without it. So each replica notes when it applied each fence, and no wait lasts over a lease from then. A node whose later lease has not run out is not marked as down, since it may yet store the fence and use that.

**Left.** If the leader dies *before* it has committed the revocation, it has a sound lease until then. The order takes that time and 5.1 s, which is over 6 s if the leader had worked on it for 0.9 s. Only a shorter lease could change that.

**Test.** `a_revocation_takes_under_six_seconds_though_the_leader_dies_before_it_stores_the_fence` was expected to fail, and passes.

**Expected failure.** `test_a_revocation_takes_under_six_seconds_though_its_leader_dies_late` shows what is left. The new key's sync is held for 2 s, and the leader is then killed. The order took 6.7 s.
