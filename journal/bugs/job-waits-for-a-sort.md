# A job waited for the sort of a hard disk's segment

Found by an independent test of [quicker rebuilds](../rebuild-speed.md).

**How it showed.** Beside slow clients and a scrub, a sweep of 13 MB took 24 s of simulated time, and not under 3.

**Cause.** A rewrite hears of a fence when the door refuses a write. A sort writes only after its last read, and reads with a scrub's share. It kept its claim on the source meanwhile.

**Fix.** A sorted rewrite asks the door after each block.

**Test.** `a_job_does_not_wait_for_a_sort_that_its_revocation_has_overtaken`. It fails without the fix.
