# A node started on sectors of 16 KiB, and then failed its direct writes

**Found by** a model-run test of the manual's assumptions.

**Cause.** The check at a start only opened a file for direct I/O, which works at any size of sector.

**Fix.** It reads 4 KiB at an offset of 4 KiB, on the segments' volume if they have one. Only `EINVAL` refuses the disk, so a bad block does not.

**Cost.** Such a node, which could store only small copies and never ended a job, no longer starts.

**Test.** `test_a_disk_with_large_sectors_is_refused_for_that_cause`, which failed on 0.4.0.
