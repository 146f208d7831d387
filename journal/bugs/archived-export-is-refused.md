# Archived export is refused

**This is open.** A model-run test of recent fixes found it, with `break3-archived_export_is_refused`.

**How it shows.** `evidence verify` can call true evidence NOT valid once its receipt's signer has left. This happens if the audit was archived before that, even after a `pki attest`. See `--also` in audit.

**The cause, by reading.** It came with the fix that distrusts former key nodes' receipts. `attest` lists exports only once a key node has left, and their entries can be archived by then.

**A proposed fix.** List them at every attestation. Nothing was tried yet.

**The test.** There is none yet.
