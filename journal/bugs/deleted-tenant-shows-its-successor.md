# The status page showed a deleted tenant with its successor's audit

Found by a model-run test of the page in Chromium.

**How it showed.** A tenant was deleted and its name used again. The old key's fingerprint led to the deleted tenant's card, with the new tenant's audit, count and exposure list.

**Cause.** The page asks its further questions under the name in the tenant's status. That was the bare name, which now meant the new tenant. The commands that the card suggested had it too.

**Fix.** A tenant's status has the name by which it can be asked for, `T (deleted ID)`, as the list of certificates and `key find` already had.

**Tests.** `a_tenant_is_deleted_on_proof_and_only_when_nothing_is_held` got `acme` without the fix. The page's test "a deleted tenant keeps its own audit when its name is used again" follows the steps above.
