# A refused deletion of a tenant was not audited

External script: `keys-refused_orders_not_audited`. Found by a model-run test of the keys.

**How it showed.** The command exited 3 for a legal hold, and left no entry. Nor did a `reprotect` that an open job refused.

**Cause.** The refusal was returned before anything was committed.

**Fix.** `delete-tenant-refused` or `reprotect-refused` is committed first.

**Tests.** `a_tenant_is_deleted_on_proof_and_only_when_nothing_is_held` and `a_reprotection_that_an_open_job_refuses_is_audited` fail without the fix and pass with it. The script holds.
