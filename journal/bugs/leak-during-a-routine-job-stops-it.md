# A leak during a routine job stopped it

**How it showed.** The simulation's first seeds with routine jobs ended with a job that waited for good for some disks' reports. The leaked key stayed revoked, and was not destroyed until those nodes restarted.

**Cause.** `key revoke` had named the version that the routine job had revoked already. Control then forgets the disks' reports, as for any further revocation. But a sweep reported again only if its set of revoked versions had changed.

**Fix.** A sweep answers each change of its orders, and those include the active version, which every revocation changes.

**Cost.** A rotation or a new deadline during a job has finished disks walk their files once more.

**Test.** `a_job_ends_though_a_leak_of_its_routine_version_comes_after_most_disks_have_reported`.
