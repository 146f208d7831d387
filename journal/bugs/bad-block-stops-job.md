# A bad block in an open segment stops the job

Script: `repro/cases/known-bad_blocks_stop_job.py`. Found by a model-run test of the known issues.

**How it shows.** The job stood at `node-trouble`, though both peers had every chunk. Many bad blocks in a closed segment do the same.

**Cause.** A segment with no footer loads whole or not at all (`store/src/load.rs`), and nothing retires one that stays unread. Erasing it safely needs a survey of the catalog before the disks' proof, which changes the protocol.

**Open.** `test_a_job_ends_beside_a_bad_block_in_an_open_segment` in `tests/clients/known_issues` is expected to fail.
