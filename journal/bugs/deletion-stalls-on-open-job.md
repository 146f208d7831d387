# Deleting a tenant whose job was open stalled, and blamed the key nodes

A model-run test of tenants found it.

**How it showed.** With a paused or limited sweep, `tenant delete` took about 50 s for each GB on a node. `status` showed `no-keys`, and the sweep went on unwrapping the tenant's data keys.

**Cause.** A deleted tenant's copies were dropped only before a pass, and only if the fence was stored by then. A pass that was under way started over without dropping them. One that the end of the pause woke began too early. Each run then asked for keys of a version that never exists.

**Fix.** Every start of a pass drops them. If the newest view has the deletion, it first waits for the fence.

**Test.** `a_deletion_ends_an_open_job_with_no_further_key`.
