# `exposure` said that an object was not read, though it was

External script: `limits-exposure_misses_cached_read`. Found by a model-run test.

**How it showed.** An object was read, its key was revoked, and it was read again. `exposure` gave `read: false`.

**Cause.** `read` comes from the audit of the custodian's unwraps. The gateway had the chunk's plaintext in its cache, so no key was used.

**Fix.** The cache's key is the chunk and the number of its tenant's versions that are fenced. A revocation raises that number, so each gateway's next read goes to a holder, and is audited.

**Not taken.** Dropping the tenant's entries at its fence needs a walk over the cache, and a fetch that began before the fence could still insert its chunk after it.

**Cost.** One lookup in the view for each chunk that is read. Outdated entries take space until they are evicted.

**Test.** `an_object_that_was_cached_before_its_key_was_revoked_is_listed_as_read` gave `[false]` without the fix. It revokes two retired versions in turn, since neither changes the active one.
