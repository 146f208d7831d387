# Jobs got other numbers after a restore, and their lists of exposed objects shrank

External script: `leads-restore_renumbers_jobs_exposure_forgets`.

**Found by** a model-run test of suspected bugs.

**How it showed.** After a restore, `keyfall exposure` no longer listed objects that had been deleted after the revocation.

**Cause.** The catalog notes those under the job's number. Control opened the recalled jobs afresh, in the order of the tenants' ids.

**Fix.** A recalled job takes its number and its exposure from the newest stored view. With no such view it has no list, and the command fails.
Later jobs and certificates get numbers beyond all earlier ones.

**Cost.** Those numbers have 13 digits after a restore.

**Test.** `a_job_that_runs_again_keeps_its_number_or_has_no_list_of_exposed_objects`.
Seen to fail with the fix switched off, and to pass with it. The script holds.
