# Page exposure differs

**This is open.** A model-run test of the status page in Chromium found it. It has no script.

**How it shows.** The page's exposure list can differ from the command's. It misses reads that only the audit has, and it is always the newest job's without saying so. Its summary outlasts `reprotect --again`. Use `keyfall exposure`.

**The cause, by reading.** `findReads` uses only the access log, where the command also asks `/reads/audited`. The summary is kept for as long as the job's number stays.

**A proposed fix.** Use the command's sources, name the job, and drop the summary when the job widens. Nothing was tried yet.

**The test.** `test_the_page_counts_reads_that_only_the_audit_has` and `test_the_summary_of_an_exposure_goes_when_its_job_widens` are expected to fail.
