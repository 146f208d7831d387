# An archive with changed names was called intact

External script: `keys-archive_names_not_verified`. Found by a model-run test of keys and evidence.

**How it showed.** With two names exchanged in `names.json`, or the file gone, a tenant's listing was wrong or impossible, and `audit verify --archive` exited 0.

**Cause.** It checked only the chains.

**Fix.** It compares the file with the cluster's names, from `GET /v1/audit/names`, and requires one for each tenant in the chains.

**Test.** `an_archive_whose_names_are_changed_or_gone_is_not_intact` failed before the fix and passes with it. The script holds.
