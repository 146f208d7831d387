# Restored certificate has another list

**This is open.** A model-run test of recent changes found it, with `repro/open/review-restored_certificate_has_another_jobs_list`.

**How it shows.** A certificate that is issued again can have another job's number and exposure list. The backup must be at least two jobs old.

**The cause, by reading.** `take_exposure` gives the job that runs again the number and list of the tenant's newest job, whichever versions came back as revoked.

**A proposed fix.** Take them only if that job revoked those versions. Nothing was tried yet.

**The test.** `test_a_certificate_that_is_issued_again_has_no_other_jobs_list` is expected to fail.
