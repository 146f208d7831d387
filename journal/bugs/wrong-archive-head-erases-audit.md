# A wrong chain head erased the audit

External scripts: `repro/open/leads-wrong_archive_head_erases_audit`. Found by a model-run test of the admin API.

**How it showed.** `POST /audit/archived` took a head of 100,000 entries with a hash of zeros. The voters erased a certified job's chain, and `audit verify` said "intact".

**Cause.** Nothing compared the head with the chain.

**Fix.** The route first has the voters check their copies against the heads, as they do a certificate's. It refuses unless some voter did, and none found a fault in those chains.

**Not chosen.** Demanding the head that most voters have. With full disks the copies differ in length, and that is when an archive is needed.

**Cost.** The voters read the audit once more for every 2,000 chains that are archived.

**Test.** `test_no_chain_is_archived_by_a_head_that_it_never_had` failed before the fix.
