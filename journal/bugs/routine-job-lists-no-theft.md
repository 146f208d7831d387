# A routine job lists no exposure, though a storage node was stolen

**Found by** the design's own list of limits.

**How it showed.** A storage node is reported as stolen, and a routine job destroys the version that it had data under. `exposure` has no list for that certificate.

**Cause.** Only a job that answers a leak makes a list.

**Proposed fix.** Give a routine job a list if a disk that it names is stolen.

**Test.** `test_a_routine_job_lists_what_a_stolen_storage_node_had` is expected to fail.
