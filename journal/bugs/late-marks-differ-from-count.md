# After an upgrade or a lost disk, the `late` marks did not fit a certificate

Script: `t4orders-job_proven_before_upgrade_miscounts.py`. Found by a model-run test of the marks, which also gave the lead about a lost disk.

**How it showed.** A job was proven before format 4, and an upload that spanned its fence ended afterwards. The certificate counted 3, and the list had 4 lines, none `late`.

**Cause.** Only the start of a count under format 4 turned the marks on. Also, each further count moved the line between late and not, though a certificate of the same job might have the first.

**Fix.** As the format rises, open jobs take their catalog proof again, and for a job that has ended every upload from then on is late. A further count keeps the first one's line, until the next revocation.

If a job ended before format 4, nothing recorded which uploads ended between its count and the rise. But its certificate has the number and the digest of the rest. So `exposure` takes the newest
versions beyond that number, and marks them if the digest then fits. If wrong clocks have upset their order, it marks none and says so. The API only says that marks may be lacking.

**Cost.** One more survey for each proven job at the upgrade, during which `key destroy` waits or is refused. Each tenant that has a list changes once in the view. The list of a job from before format 4 is read twice.

**Tests.** `a_job_that_was_proven_before_format_4_counts_again`, `an_upload_is_late_for_a_job_that_ended_before_format_4` and `a_count_after_a_lost_disk_leaves_out_the_same_uploads_as_the_first` fail without the fix and pass with it, and the script holds.
`test_an_upload_that_ends_after_its_job_and_before_format_4_is_late` failed before the command did that, and passes now. The test of a scheduled destruction across the rise now answers that survey.
