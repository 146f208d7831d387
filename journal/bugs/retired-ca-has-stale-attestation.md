# A retired CA's attestation went stale

A model-run test of keys and evidence found it.

**How it showed.** Export evidence, archive the audit, evict the receipt's signer and replace the CA. `evidence verify --ca ca-until-*.pem` called the folder NOT valid, and `pki attest --also` refused its receipt.

**The cause.** `--also` trusted only `ca.pem`, and nothing wrote `ca-until-*.attestation.json` again after the CA was dropped.

**The fix.** `--also` trusts the retired CAs too, and every attestation is merged into the retired copies. After a second replacement no CA in the oldest file still has its key, so the signing CA is added to each retired file. The test also showed that two replacements within one second gave their files the same name, and so lost the first CA. The name is now one that is free.

**The test.** `test_the_attestation_of_a_retired_ca_stays_current`.
