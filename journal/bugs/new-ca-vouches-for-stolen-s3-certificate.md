# A new CA vouched for a stolen S3 certificate

A model-run test of the manual's procedures found it.

**How it showed.** After the three steps that replace the CA, a storage node's earlier S3 certificate verified against the new `ca.pem`. No command or step had mentioned S3.

**Cause.** Each renewal has the nodes' CA sign the CA for S3, so that clients may trust either file. Every handshake shows that link, so it cannot be taken back. Only an incident's advice gave the safe order.

**Fix.** While an incident has the step `s3-ca`, `pki renew` refuses to make that link for a CA for S3 from before the report. `pki new-ca`, `pki new-s3-ca` and the manual give the order, and `node evict` sends the operator to `incident open`.

**Not chosen.** To replace the CA for S3 with every new CA. It exists so that clients outlast such a replacement, and most answer an expiry or a key node's theft. To leave the link out would end every client that trusts `ca.pem`, and the old certificate would still verify against `s3-ca.pem`.

**Left.** If nobody reports the leak, or control does not answer, the folder cannot tell it from a routine replacement. It then only says what stays valid.

**Test.** `a_stolen_node_gets_nothing_from_the_new_ca_until_it_is_resumed`.

**Expected failure.** `test_a_new_ca_vouches_for_no_s3_certificate_from_before` shows what is left.
