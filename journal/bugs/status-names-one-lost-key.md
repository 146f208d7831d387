# `status` named only a tenant's newest lost key

Found by a model-run test of restores. It has no script.

**How it showed.** After a restore from before several rotations, `status` gave one fingerprint for the tenant. The next showed only once that key was back.

**Cause.** The report stopped at the first lost version that it found.

**Fix.** It adds the tenant's other lost versions with their fingerprints, up to 20, and counts the rest.

**Cost.** None.

**Test.** `status_names_each_lost_key_of_a_tenant`. It fails with the fix switched off, and passes with it.
