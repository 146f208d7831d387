# `reprotect` followed a namesake

A model found it while mending [`tenant delete`](delete-follows-namesake.md). It has no script.

**How it showed.** The tenant was deleted and its name used again between two polls. The command then waited for ever on the new tenant, which had no job.

**Cause.** It followed the tenant by name.

**Fix.** The order's answer and the list of tenants have each tenant's id. One tenant is followed under its lasting name, which its own token may now use too, and several are matched by id.

**Cost.** None. It applies from format 6.

**Test.** `test_a_job_is_reported_though_its_tenants_name_is_used_again`, for an admin, for `--all` and for a tenant's responder.

**`key destroy --wait`.** It too followed by name, went on waiting, and said that no key had been revoked. Every tenant's status now has its lasting name, and the command asks for that first, which costs one call.
Its last step repeats the order, to wait for the certificate. A deleted tenant refuses that, so the command then only lists the keys.
`test_a_destruction_is_reported_though_its_tenants_name_is_used_again` was the expected failure, and passes unchanged.
