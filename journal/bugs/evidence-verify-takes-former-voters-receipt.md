# `evidence verify` took a former key node's receipt

Found by a model-run test of the operator's tools.

**How it showed.** Evict a voter that is down, export evidence, change its files, and sign a new receipt with that voter's identity. `evidence verify` called the folder valid, though the attestation beside `ca.pem` named the signer.

**Cause.** The command read no attestation.

**Fix.** It judges the receipt, the certificates and the addenda by the attestation, which now names former learners too. A plain refusal would have voided every true folder of that signer, and a receipt's date is the signer's own word. So the attestation lists the exports that the audit records, and `--also` takes a receipt.
Rendering the HTML again was rejected, since releases word it differently. The receipt covers it like any other file.

**Cost.** Once a key node has left, `pki attest` searches the audit. Earlier releases cannot read an attestation with the new fields. Only an export's files are attested, and not the name and time in its receipt.

**Test.** `test_a_former_key_nodes_receipt_counts_only_if_it_is_attested`. It was seen to fail without the fix and to pass with it.
