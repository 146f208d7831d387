# Giving up bad blocks erased the last sound copy

Script: `t4space-write_off_erases_last_copy.py`. Found by a model-run test of the fixes for full and bad disks. No release had it.

**How it showed.** A write was on two nodes. One had a flipped bit in the record's head, and the other's reads failed for 20 s after a start. The second erased its segment, and the object was gone.

**Cause.** A node gave up an unread segment once it had all that its peers listed. But a start passes over a record with a bad head, so no peer listed the chunk. Lists cannot show what nobody knows of.

**Fix.** No peer's list gives up an unread segment any more. It is tried again until it can be read.

**Options that lost.** Waiting for a job, or for `evict_after`, only makes the loss rarer.

**Cost.** A bad block in an open segment stopped the job again, until [a survey took the lists' place](bad-block-stops-job.md).

**Test.** `a_segment_that_cannot_be_read_stays_though_no_peer_lists_its_chunk` failed before the change, and passes with it, with and without a job. The script holds.
