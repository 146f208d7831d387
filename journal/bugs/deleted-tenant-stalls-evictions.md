# Deleted tenant stalls evictions

A model-run test of storage found it, with `repro/open/store-deleted_tenant_stalls_evictions_and_jobs`.

**How it showed.** Deleting a tenant while two running nodes were being evicted stalled those evictions, and other tenants' jobs, until `delete_grace` had passed.

**The cause.** A node that is being evicted has its sweeps paused, so it keeps the deleted tenant's copies. A fill from it had to seal them under a fresh key, which that tenant lacks.

**The fix.** The custodian treats an emptied tenant's copy as absent, as it does one under a destroyed key. That covers any source that has yet to drop them, whatever the reason. Control also no longer asks a gateway that is being evicted to empty a tenant.

**The tests.** `test_evictions_end_though_a_tenant_is_deleted_meanwhile` and `an_evicted_node_hands_over_without_a_key_and_the_taker_seals_again`.
