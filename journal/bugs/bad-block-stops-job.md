# A bad block in an open segment stopped the job

External script: `known-bad_blocks_stop_job`. Found by a model-run test of the known issues.

**How it showed.** The job stood at `node-trouble`, though both peers had every chunk. Many bad blocks in a closed segment did the same.

**Cause.** A segment with no footer loads whole or not at all (`store/src/load.rs`), and nothing retired one that stayed unread.

**Fix.** From format 4 the sweep asks control whether all is rewritten. Once the other sweeps are through, control starts the survey that a destruction takes: every chunk on two nodes under unrevoked keys.
A write that is open meanwhile confirms its own chunks. If the survey passes, the segment goes like any other. It is no part of the proof: the walk and a second survey follow as always.
It lapses with a lost disk or a further revocation, and counts only for a node that started before it.

**What failed on the way.** The first fix gave up the blocks once the node had compared its groups with both peers. That [lost data](write-off-erased-last-copy.md), and was undone.
One part of it stays, and has no test: a rewrite also takes sound copies that neither the footer nor a scan shows any more.

**Cost.** Such a job takes two surveys. Ranges do not merge while the first is open. Before format 4 the job stands as it did.

**Tests.** `a_job_ends_beside_segments_that_no_start_can_read` and `test_a_job_ends_beside_a_bad_block_in_an_open_segment` fail without the fix and pass with it.
`an_unread_segment_outlasts_a_job_whose_other_copies_only_seemed_sound` and control's `early_surveys` guard the last copy. The first also sees `status` name the file, and fails with that report switched off. The script holds, with `many` too, and so does that of the loss.

**A test that had to change.** One waited for such a segment's node to be named as a blocker and evicted, and the job now ends first. It keeps those checks with a stranger's unreadable file, which is never given up.
`a_segment_that_stays_unread_is_named_and_given_up_with_no_eviction` has the segment.
