# Back showed a viewer the tenants that an admin had opened

**Cause.** Each link to a tenant put its name in the address, and so in the tab's history. Signing out cleaned only the newest entry.

**Fix.** An entry has a random id, and the names stay in the page's memory with the token. A name that a link brings is taken out of the address once the cluster has answered. The links to other key nodes carry none. Back and Forward still move between tenants.

**Left.** A link that was typed or opened from elsewhere is in the browser's own list of visited pages.

**Test.** `test_going_back_after_signing_out_shows_no_tenant_that_was_opened`.
