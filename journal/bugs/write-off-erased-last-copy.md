# Giving up bad blocks erased the last sound copy

Script: `t4space-write_off_erases_last_copy.py`. Found by a model-run test of the fixes for full and bad disks. No release had it.

**How it showed.** A write was on two nodes. One had a flipped bit in the record's head, and the other's reads failed for 20 s after a start. The second erased its segment, and the object was gone.

**Cause.** A node gave up an unread segment once it had all that its peers listed. But a start passes over a record with a bad head, so no peer listed the chunk. Lists cannot show what nobody knows of.

**Fix.** Nothing gives up an unread segment any more. It is tried again until it can be read, or its node is evicted.

**Options that lost.** Waiting for a job, or for `evict_after`, only makes the loss rarer. A survey that reads every chunk would be sound, but is a new stage in control.

**Cost.** [A bad block in an open segment stops the job](bad-block-stops-job.md) again. `a_job_ends_beside_a_segment_that_no_start_can_read` went with the write-off.

**Test.** `a_segment_that_cannot_be_read_stays_though_no_peer_lists_its_chunk` failed before the change, and passes with it, with and without a job. The script holds.
