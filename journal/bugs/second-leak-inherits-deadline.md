# A second leak inherits the open job's deadline

Found by a model-run test on real processes, with no script.

**How it shows.** After `reprotect --again`, the job was overdue from the start.

**Cause.** `open_job` in `state/jobs.rs` sets a deadline only for a new job.

**Open.** `test_a_second_leak_gets_a_deadline_of_its_own` in `tests/clients/known_issues` is expected to fail.
