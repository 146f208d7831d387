# Attempts with a revoked access key left the tenant's log

Script: `repro/open/design-access_log_forgets_revoked_key`.

**Found by** a model-run test of the design.

**How it showed.** After 100 more revocations, `access-log` no longer listed an attempt that it had listed before, and named no gap.

**Cause.** Such requests are filed under no tenant, and were found again through `revoked_access_keys`, which is cut to 100.

**Fix.** An access key's id already begins with half of its tenant's id, so a search now goes by that beginning. That also finds keys that were forgotten before the upgrade. If two tenants share those 32 bits, neither is searched so, and from format 6 their lists are not cut.

**Rejected.** Keeping every id for every tenant would grow control's state, and each call that reads a segment, without bound.

**Test.** `test_an_attempt_with_a_revoked_key_outlasts_100_more_revocations` and `every_revoked_access_key_is_found_for_its_tenant_alone`.
