# The page shows a suspended tenant as idle

**Found by** a model-run test of the status page in a browser.

**How it showed.** The tenant's own viewer saw "idle" or "done". So did an admin, once over five tenants were suspended.

**Cause.** The page learns of a suspension only from the cluster's warnings. A tenant's token does not get those, and they name five tenants at most.

**Fix.** The tenant has a badge in the list, on its open job and in its own section. The API had the field already.

**Test.** `test_a_suspended_tenants_viewer_sees_that_it_is_suspended`.
