# A certificate dated "Disks clean" before the last disk was clean or evicted

Found by a model that followed the manual.

**How it showed.** A node was dead during a job, and was evicted after 10 s. The certificate said "Fence held (after 4s 193ms)", and then "Disks clean (after 266ms)".

**Cause.** `swept_at` was the latest of the disks' reports, and a dead node sends none.

**Fix.** From format 5 a job notes when its survey begins, which is once the fence holds and every remaining member has reported. `swept_at` is no earlier than that. If the survey must begin again, the later time counts.

**Left.** Certificates of jobs that were proven before the upgrade keep their signed time.

**Test.** `the_disks_are_not_called_clean_before_the_eviction_of_one_that_never_reported` failed before the fix.
