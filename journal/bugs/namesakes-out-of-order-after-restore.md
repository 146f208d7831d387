# After a restore, a name could mean the earlier of two deleted tenants

**How it showed.** Two tenants of one name were both made and deleted after the backup. The restored control gave the name to the one with the higher id.

**Cause.** The stored view had both, and nothing that told their order.

**Fix.** From format 5 a tenant's entry says that a later one has taken its name. A restore inserts those first. Dates of creation would have served too, but clocks can be wrong.

**Test.** `a_name_goes_to_the_last_of_two_deleted_tenants_that_took_it_after_the_backup` was expected to panic, and passes.
