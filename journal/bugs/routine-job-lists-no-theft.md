# A routine job lists no exposure, though a storage node was stolen

**Found by** the design's own list of limits.

**How it showed.** A storage node is reported as stolen, and a routine job destroys the version that it had data under. `exposure` has no list for that certificate.

**Cause.** Only a job that answers a leak makes a list.

**Fix.** From format 8 a routine job or a prune keeps its list if a stolen storage node may have had copies under one of its versions. Its certificate stays routine, since no tenant's key has leaked.

A routine job that is open at the report has made no list, and the catalog has not kept the versions that were deleted meanwhile. It waits for the incident's first step, and the cluster then makes it a job for that theft, as it does for a stolen key.

**Cost.** The list has all of the tenant's objects, not only those on the stolen disks.

**Tests.** `a_routine_job_has_a_list_if_a_stolen_storage_node_had_its_copies` and `test_a_routine_job_lists_what_a_stolen_storage_node_had`.
