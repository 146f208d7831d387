# An earlier leak's list passed for a routine job's

Found by a model-run test of the promises on keys, on real processes. A test in a browser found it on the status page.

**How it showed.** During or after a routine job, the command, the export and the page gave the last leak's list as the newest job's.

**Cause.** They asked for the tenant's newest list, and a routine job or a prune leaves that as it is.

**Fix.** `Evidence::list_of_job` gives one job's list, or none. All three name the job, and the page marks routine jobs and their certificates. `exposure --job N` reaches a list whose certificate a restore has lost.

**Cost.** A script that took the last leak's list after a routine job gets exit code 1, and must name the job.

**Tests.** `no_job_gets_the_list_of_another`, the process test in `operator/routine.rs`, and the page's "a routine job is marked as one".
