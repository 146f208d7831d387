# The page's exposure list differed from the command's

A model-run test of the status page in Chromium found it. It has no script.

**How it showed.** The page's list missed reads that only the audit has. It was always the newest job's, without saying so, and its summary outlasted `reprotect --again`.

**The cause.** The page had its own copy of the rule for what counts as a read, and applied it to the access log alone. The summary was kept for as long as the job's number stayed.

**The fix.** That copy is gone. The page asks for the same ids as the command, from `reads/logged` and `reads/audited`. A browser has no BLAKE3, so each page of the list now carries its versions' ids. Each certificate has a button for its own list, and the summary names its job and goes when the active key changes. The page leaves a list from before format 4 to the command, and says that only the command checks a list's hashes.

**The cost.** 22 bytes for each version of a page that is not packed.

**The tests.** `test_the_page_counts_reads_that_only_the_audit_has`, `test_the_summary_of_an_exposure_goes_when_its_job_widens`, and "a key's fingerprint leads to its tenant" in `page.test.js`.

**Later fixes.** The page saves no list whose length differs from the certificate's, which is what a rebuild's lost writes cause. Deleting the download would have removed a documented feature, and BLAKE3 by hand in a page without packages was not worth it.
The file had DEL and C1 characters raw, and now escapes them as the command does. A click on Exposure during another question was dropped, and now waits its turn. Tests: `test_the_page_saves_no_control_character_of_a_name` and `test_a_list_that_is_asked_for_during_another_is_saved_too`.

**The hashes.** A count misses a rebuilt range that has lost as many versions as it has gained. So the page has BLAKE3 after all, in 50 lines, and saves no list that differs from its certificate's parts. A check at the key node would have needed the whole list sent back. `test_the_page_saves_no_list_that_its_certificate_has_not_hashed` swaps one version for another, and `page.test.js` saves a true list of over 600.
