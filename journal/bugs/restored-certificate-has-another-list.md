# A restored certificate had another job's list

A model-run test of recent changes found it, with `repro/open/review-restored_certificate_has_another_jobs_list`.

**How it showed.** Restore a backup that is two jobs old. The new certificate for version 1 had the second job's number, count and list. That list lacked an object that version 1 had exposed, and was certain of three that were written after its destruction.

**Cause.** A tenant has one open job, and `take_exposure` gave it the number and list of the newest, whichever versions had come back as revoked.

**Fix.** From format 6 the view names the job of each of a tenant's latest versions. One sweep still serves them all, but each job gets its own certificate, and only the newest has the count and the list.
An older view shows the job if the version is still revoked, was revoked in the backup or by the newest order, or if there was only one order since the backup. Otherwise the certificate gets a new job number and no list.

**What was rejected.** Giving the open job the earlier number: the catalog notes deleted versions under the newest, and a further revocation would join the old job. One certificate for several jobs: its list would lack what was deleted between their fences.

**Cost.** A job's number for each version in the view's history. An earlier job that runs again has no list.

**Tests.** `test_a_certificate_that_is_issued_again_has_no_other_jobs_list`, `a_certificate_that_is_issued_again_has_its_own_job_and_no_other_jobs_list`, `two_jobs_that_run_again_as_one_get_a_certificate_each` and `a_job_that_an_old_view_does_not_name_gets_a_new_number_and_no_list`.
