# Access log forgets revoked key

**This is open.** A model-run test of the design found it, with `repro/open/design-access_log_forgets_revoked_key`.

**How it shows.** Attempts with a revoked access key leave the tenant's log once it has revoked 100 more keys. No gap is named.

**The cause, by reading.** Such requests are filed under no tenant, and found again through `revoked_access_keys`, which is cut to 100.

**A proposed fix.** Keep a revoked key's id for as long as the log. Nothing was tried yet.

**The test.** `test_an_attempt_with_a_revoked_key_outlasts_100_more_revocations` is expected to fail.
