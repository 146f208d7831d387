# An interrupted sweep never ends on a full disk

Scripts: `repro/cases/power-crash_in_sweep_on_full_disk_stops_job.py` and `repro/cases/store-pauses_wedge_jobs_on_full_disks.py`. Found by model-run tests of power cuts and of the store.

**How it shows.** The job stood at "the disk is full". After repeated crashes, the Raft log took the last space and some nodes could not start again.

**Cause.** An output is allocated whole, and an unfinished one keeps that size beside its source (`store/src/output.rs`, `custodian/src/rewriter.rs`). That uses the reserves up, and `plan.rs` has no step smaller than a segment.

**Open.** `test_an_interrupted_sweep_ends_on_a_full_disk` in `tests/clients/known_issues` is expected to fail.
