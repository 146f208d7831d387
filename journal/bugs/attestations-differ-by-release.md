# Attestations differ by release

A model-run test of recent fixes found it. It has no script.

**How it showed.** Attestations do not carry between 0.2 and this release. With an old one, `evidence verify` refuses true evidence whose signer has left, until you run `pki attest`. The commands of 0.2 cannot read a new one that lists exports, even before the format has risen.

**The cause.** It came with the fix that distrusts former key nodes' receipts. `voids_receipt` takes a missing `exports` for an empty one, and 0.2 refuses unknown fields.

**The fix.** The attestation has only the fields of 0.2 again. Exports and former key nodes are strings under serial 0, which 0.2 reads and keeps. A receipt is void only if its signer is named there, which only a release that lists exports does. If an attestation of 0.2 says that the signer has left, the folder is valid as it was in 0.2, with the caveat NOT ATTESTED. Holding new fields back until format 6 was rejected, since auditors' copies of 0.2 would still fail then. A second model-run test had shown that, after going back, 0.2 could not even replace the CA.

**The test.** `a_receipt_is_void_only_by_an_attestation_that_lists_exports`.
