# Deleted tenant stalls evictions

**This is open.** A model-run test of storage found it, with `repro/open/store-deleted_tenant_stalls_evictions_and_jobs`.

**How it shows.** Deleting a tenant while two running nodes are being evicted stalls those evictions, and other tenants' jobs. They go on after `delete_grace`.

**The cause, by reading.** A node that is being evicted has its sweeps paused, so it keeps the deleted tenant's copies. A fill from it then needs a fresh key, which that tenant lacks.

**A proposed fix.** Drop an emptied tenant's copies even while the sweep is paused. Nothing was tried yet.

**The test.** `test_evictions_end_though_a_tenant_is_deleted_meanwhile` is expected to fail.
