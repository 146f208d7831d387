# A bad block in an open segment stopped the job

Script: `repro/cases/known-bad_blocks_stop_job.py`. Found by a model-run test of the known issues.

**How it showed.** The job stood at `node-trouble`, though both peers had every chunk. Many bad blocks in a closed segment do the same.

**Cause.** A segment with no footer loaded whole or not at all, and nothing retired one that stayed unread.

**Fix.** `repair/src/unread.rs` gives up the blocks that the disk refuses, once nothing can depend on them. The disk must pass a probe, so that a passing failure of all reads gives up nothing. In each of the node's groups, both other members must be witnesses that are up and have no unread segments, and the node fetches every chunk that only one of them has. No survey may be looking for chunks that a move left behind. That is at least the proof by which a lost disk counts as refilled. The store then loads what it can read.
A rewrite now also takes sound copies that neither the footer nor a scan shows any more. They used to keep their segment for good.

**An option that lost.** A survey of the catalog would also see a chunk whose only other copy vanished without a trace. It needs a new stage in control, and that case takes faults on all three nodes. The job's own survey still finds it, and keeps the key.

**Cost.** The job waits about 4 s and one comparison. If two members of one group have unread segments at once, both keep them, since a write may be only in those two.

**Tests.** `a_job_ends_beside_a_segment_that_no_start_can_read`, and for the other side `a_segment_that_cannot_be_read_stays_while_it_may_have_the_last_good_copy`. `test_a_job_ends_beside_a_bad_block_in_an_open_segment` has a single bad block, on real processes. The script holds, with `many` too.
The first failed with the fix switched off, and the second with its proof switched off. The change for sound copies that no listing shows has no test.
