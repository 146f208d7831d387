# `key find` names a deleted tenant's namesake

Found by a model-run test on real processes, with no script.

**How it shows.** The answer for the deleted tenant's key differed from the living one's only in the key.

**Cause.** The answer has only the tenant's name.

**Open.** `test_key_find_tells_a_deleted_tenant_from_its_namesake` in `tests/clients/known_issues` is expected to fail.
