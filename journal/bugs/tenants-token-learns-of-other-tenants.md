# A tenant's blockers named other tenants and their objects

External scripts: `repro/open/keys-tenants_token_learns_other_tenants_names`, `repro/open/keys-tenants_token_learns_other_tenants_objects`. Found by a model-run test of the keys.

**How it showed.** During an eviction, `status acme` showed acme's own viewer the names of other tenants, and of their damaged objects.

**Cause.** A job that waits for an eviction took that eviction's blockers as its own, and those are written for the cluster's operators.

**Fix.** A report knows the tenant that its reader is limited to. It then names no other tenant or object, and still has a blocker for each cause. It also quotes no node's error, since that may name any tenant's file. An operator's report is as before.

**Cost.** A tenant must ask an operator for a node's error. The old reports go on while the earlier release leads control.

**Test.** `a_tenants_reader_gets_every_blocker_but_nothing_of_another_tenant`. Two tests in `test_rights.py` search the answer of every `GET` route, and of a responder's revocations, during such evictions. Both fail on b3f03b15.
The one with a dead node leaves out the three routes that scan the catalog. It timed out on them whenever the tenant's own range was among those that had stopped.
