# `tenant create` showed an import's secret

External scripts: `repro/open/leads-tenant_create_shows_imports_secret`. Found by a model-run test of the import.

**How it showed.** An import was killed, and the tenant's first key was later replaced. `tenant create` then printed the import's key, with which a PUT chose its date and got no default retention.

**Cause.** It showed the tenant's oldest key, whatever its terms.

**Fix.** It passes over keys that may import.

**Test.** `test_tenant_create_never_shows_an_imports_key` failed before the fix.
