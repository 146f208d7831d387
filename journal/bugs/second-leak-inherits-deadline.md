# A second leak inherited the open job's deadline

Found by a model-run test on real processes, with no script.

**How it showed.** After `reprotect --again`, the job was overdue from the start.

**Cause.** Only a new job got a deadline.

**Fix.** From format 4 each revocation sets it anew, as the work starts anew, and a changed `job_deadline` counts from the latest.

**Test.** `a_second_leak_gets_a_deadline_of_its_own` fails without the fix and passes with it.
