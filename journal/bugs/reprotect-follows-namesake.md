# `reprotect` followed a namesake

A model found it while mending [`tenant delete`](delete-follows-namesake.md). It has no script.

**How it showed.** The tenant was deleted and its name used again between two polls. The command then waited for ever on the new tenant, which had no job.

**Cause.** It followed the tenant by name.

**Fix.** The order's answer and the list of tenants have each tenant's id. One tenant is followed under its lasting name, which its own token may now use too, and several are matched by id.

**Cost.** None. It applies from format 6. `key destroy --wait` still follows by name.

**Test.** `test_a_job_is_reported_though_its_tenants_name_is_used_again`, for an admin, for `--all` and for a tenant's responder.

**Expected failure.** `test_a_destruction_is_reported_though_its_tenants_name_is_used_again`. There `key destroy --wait` goes on waiting, and says that no key has been revoked.
