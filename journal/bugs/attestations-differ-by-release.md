# Attestations differ by release

**This is open.** A model-run test of recent fixes found it, with `break3-true_evidence_of_release_is_refused`.

**How it shows.** Attestations do not carry between 0.2 and this release. With an old one, `evidence verify` refuses true evidence whose signer has left, until you run `pki attest`. The commands of 0.2 cannot read a new one that lists exports, even before the format has risen.

**The cause, by reading.** It came with the fix that distrusts former key nodes' receipts. `voids_receipt` takes a missing `exports` for an empty one, and 0.2 refuses unknown fields.

**A proposed fix.** Tell a missing list from an empty one. Nothing was tried yet.

**The test.** There is none yet.
