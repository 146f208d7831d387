# A tenant that was deleted during a leak's job kept its list

Found by a model-run test of the operator's tools.

**How it showed.** `exposure` and `evidence export` went on giving the deleted tenant's buckets and object names.

**Cause.** The deletion joins the leak's job, and the job's list stays so that the leak's certificate has one. Only a later job would drop it, and a deleted tenant gets none.

**Fix.** The deletion says that the list stays, and `tenant delete --drop-list` has the catalog forget it. That is audited, and outlasts a restore.

**Not taken.** To drop it with the tenant would lose a leak's evidence before anybody could export it with its certificate. So it costs a second order, which the script that showed the bug must also give: `c.run("tenant", "delete", "acme", "--drop-list", "--yes")`.

**Test.** `test_the_list_of_a_leak_goes_with_a_tenant_once_an_admin_drops_it`.
