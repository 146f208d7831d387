# A drained, erased disk was certified as not erased

A model-run test of disks found it.

**How it showed.** `drain --wait` printed `drained`, and the disk was pulled while another disk's replacement had started the departure's survey again. The next certificate listed it as "evicted, and has not confirmed its erasure".

**Cause.** That a disk is empty was in its standing, which ends with its lease. The lasting mark in the view was believed only after a restore.

**Fix.** The mark also counts while the disk is down. Any new start still clears it. The mark exists from format 6.

**Test.** `a_drained_disk_that_stops_while_its_survey_runs_again_is_listed_only_if_it_has_restarted`.
