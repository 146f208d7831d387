# `tenant create` showed an expired key

Found by a model-run test that looked for earlier bugs' mistakes elsewhere. It has no script in `repro/`.

**How it showed.** The tenant's first key was revoked, and the next had expired. The command printed that one and exited 0, though a later key worked.

**Cause.** It passed over only the keys that may import.

**Fix.** It also passes over expired keys. It prints no terms, so it shows a key that is limited in its actions, buckets or life only if there is no other. Never showing those would have failed scripts that work today.

**Cost.** None.

**Test.** `test_tenant_create_shows_no_expired_key_and_a_limited_one_only_for_lack_of_another` fails without the fix and passes with it.
