# `tenant create` gives no credentials for a recalled tenant

Found by a model-run test on real processes, with no script.

**How it shows.** The command exited 0, with null for both keys in its JSON. Its standard error does advise `access-key add`.

**Cause.** A recalled tenant has no access key, and the command shows an existing tenant's oldest one.

**Open.** `test_tenant_create_gives_no_empty_credentials_after_a_restore` in `tests/clients/known_issues` is expected to fail.
