# A tenant that is deleted during a leak's job keeps its list

Found by a model-run test of the operator's tools. It is open.

**How it shows.** `exposure` and `evidence export` go on giving the deleted tenant's buckets and object names.

**Cause.** The deletion joins the leak's job, and the job's list stays so that the leak's certificate has one. Only a later job would drop it, and a deleted tenant gets none.

**Not fixed yet.** To drop it with the tenant would lose a leak's evidence before anybody could export it with its certificate. It needs an order that drops the list afterwards, which was not built.

**Test.** `test_the_list_of_a_leak_goes_with_a_tenant_that_is_deleted_during_its_job` is expected to fail.
