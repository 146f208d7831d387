# `reprotect --all` exited 0 and kept the credential key

External script: `keys-all_keeps_credential_key`. Found by a model-run test of keys and orders.

**How it showed.** One tenant had an open job, and the question was answered with `attach`. The credential key was not replaced.

**Cause.** The command then named the other tenants, and control replaces that key only for an order about all.

**Fix.** It sends the order for all, and expects a refusal for just the open jobs that it asked about.

**Cost.** None that was seen.

**Test.** `an_answer_of_attach_for_some_of_all_tenants_still_replaces_the_credential_key`. It fails without the fix and passes with it, and the script holds.

**What failed on the way.** The first fix took a tenant's changed version for its own revocation. A model-run test of the fix opened another job during the question, and got exit 0 with a key unrevoked. The refusal's blockers are now compared with those of the jobs in the question: `an_answer_of_attach_does_not_cover_a_job_that_opens_during_the_question`.

**Earlier access keys** stay in use until an admin replaces them. `status` used to be clean meanwhile, and [it has a problem now](../access-keys-at-risk.md). Test: `test_no_access_key_from_before_a_leak_of_every_key_works_unreported`.

**Why they are not ended at once.** Whoever has the credential key and the salts has the very secret that a client has, so no check can tell their requests apart. The only remedy is to refuse every client of every tenant at once, and `reprotect` promises that clients carry on. It is also run for all tenants after leaks that did not include that key. So the command names the step, and an admin takes it tenant by tenant.

Lifecycle rules are alike. They belong to the bucket, as in S3, and a revocation does not say whether the access key leaked or was only replaced. Ending its rules would silently stop expiry after each routine replacement, and after each import. The audit names the key that set them.
