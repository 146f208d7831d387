# Archived export is refused

A model-run test of recent fixes found it. It has no script.

**How it showed.** `evidence verify` can call true evidence NOT valid once its receipt's signer has left. This happens if the audit was archived before that, even after a `pki attest`. See `--also` in audit.

**The cause.** It came with the fix that distrusts former key nodes' receipts. `attest` lists exports only once a key node has left, and their entries can be archived by then.

**The fix.** Every attestation lists the exports. That alone would fail if none was made before the archive. So `audit archive` also has the cluster record the archive's exports again, as `export-evidence-archived`, before any chain is erased. That includes those which an earlier release put in the same folder.

**The cost.** `pki attest` always searches the audit, and `audit archive` reads its folder once more. Each export keeps 65 bytes in the cluster's audit.

**The test.** `test_an_export_that_was_archived_is_attested_once_its_signer_leaves`.

**Expected failure.** `test_an_export_that_was_archived_in_format_5_is_attested_once_its_signer_leaves` shows that an export is still refused if its entry was archived before format 6. That had only been suspected.
