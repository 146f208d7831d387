# A bad block in an open segment stops the job

Script: `repro/cases/known-bad_blocks_stop_job.py`. Found by a model-run test of the known issues.

**How it shows.** The job stands at `node-trouble`, though both peers have every chunk. Many bad blocks in a closed segment do the same.

**Cause.** A segment with no footer loads whole or not at all (`store/src/load.rs`), and nothing retires one that stays unread.

**A fix that was undone.** The node gave up the blocks once it had compared its groups with both peers. That [lost data](write-off-erased-last-copy.md).
One part stays, and has no test: a rewrite also takes sound copies that neither the footer nor a scan shows any more.

**What a sound fix needs.** Only the catalog knows which chunks the segment may hold. Each must have been read soundly elsewhere before the file goes, those of open writes too. So a survey must come before the disks' proof, which is a new stage in control.

**Open.** `test_a_job_ends_beside_a_bad_block_in_an_open_segment` in `tests/clients/known_issues` is expected to fail.
