# A job on full disks refuses deletes

Script: `repro/cases/store-job_on_full_disks_refuses_deletes.py`. Found by a model-run test of the store.

**How it shows.** While the job ran, nearly every DELETE got "The storage is full. Delete objects".

**Cause.** A sweep's outputs take up to three quarters of the headroom, and the catalog refuses delete markers once under half is free (`catalog/src/server/space.rs`).

**Open.** `test_a_delete_marker_is_taken_during_a_job_on_full_disks` in `tests/clients/known_issues` is expected to fail.
