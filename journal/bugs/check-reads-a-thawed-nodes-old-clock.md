# The simulation judged a thawed node's lease by the time at which it froze

The simulation was wrong. The product is unchanged.

**How it showed.** Seed 203327, at 5a7acb39 and at cdc6fc63: "P3: start 1 of node 3 has a lease, but has not heard that [version 14] is revoked".

| Time (s) | Event |
|---|---|
| 13.112 | Key node 3 gets network cuts, and is frozen |
| 14.860 | It is frozen again |
| 17.424 | Control has outwaited its lease, and marks it down |
| 17.844 | The revocation of version 14 returns. The check passes over frozen nodes |
| 17.924 | Node 3 thaws. In the same tick, before its turn, a revocation of versions 14 and 15 returns, and the check fails |

**Cause.** A thaw marks a process as running at once, but its tokio clock gets the missed time only at the start of its next turn.
In between, `Process::by_its_clock` gave the checks the time of the freeze. A probe there showed 3.064 s still missing at the failure, so the check
read the lease as of 14.860. The node's own tasks never see that time, since the clock advances before any of them runs.
The second freeze matters only through the tick in which it ended.

**Fix.** `by_its_clock` adds the missed time to the boot clock, which leases count, while it reads. The assertion is unchanged.
Passing over a node until its next turn was rejected, since that would excuse one whose lease outlasts a short freeze.
Advancing tokio's clock from the check was rejected, since a check should not wake a node's timers.

**Test.** `the_checks_see_the_lease_of_a_node_that_has_just_thawed_as_the_node_does` compares both answers after a short freeze and a long one.
It failed before the fix and passes with it. The seed still reaches the same revocation at 17.924, and now passes to its end.
