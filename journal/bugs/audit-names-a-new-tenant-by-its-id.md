# A listing of the audit named a new tenant by its id

A model-run test of the promises found it: one entry read differently in two listings, a second apart.

**The cause.** Entries hold ids, and a voter names them from its view. Entries and views reach it by different ways, so it may have a tenant's first entries before it has heard of the tenant. The same held for a new node.

**The fix.** A page notes the ids that it could not name. The voter then waits for a view that has them or is current, and lists again. It remembers the ids that a current view lacks too, as after a restore, so that each costs one wait.

The names that an archive saves, and those by which a token is limited to a tenant, came from the same view. Those two calls are rare, so they always wait for a current one.

**What was not chosen.** Waiting for a current view before every page would add about a second to each. Names in the entries would change stored bytes, and a deleted tenant's name may pass to another.

**What remains.** If control does not confirm the view within 3 s, the page shows the id, since the audit must stay readable then.

**The tests.** `a_listing_waits_for_the_name_of_a_new_tenant_or_node` and `test_a_voter_that_stalled_names_a_new_tenant` failed before the change.
