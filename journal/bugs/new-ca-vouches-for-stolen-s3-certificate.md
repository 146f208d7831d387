# A new CA vouched for a stolen S3 certificate

A model-run test of the manual's procedures found it.

**How it showed.** After the three steps that replace the CA, a storage node's earlier S3 certificate verified against the new `ca.pem`. No command or step had mentioned S3.

**Cause.** Each renewal has the nodes' CA sign the CA for S3, so that clients may trust either file. Every handshake shows that link, so it cannot be taken back. Only an incident's advice gave the safe order.

**Fix.** While an incident has the step `s3-ca`, `pki renew` refuses to make that link for a CA for S3 from before the report. `pki new-ca`, `pki new-s3-ca` and the manual give the order, and `node evict` sends the operator to `incident open`.

**Not chosen.** To replace the CA for S3 with every new CA. It exists so that clients outlast such a replacement, and most answer an expiry or a key node's theft. To leave the link out would end every client that trusts `ca.pem`, and the old certificate would still verify against `s3-ca.pem`.

**Left.** If the folder has not heard of the leak, it cannot tell that from a routine replacement. It then only says what stays valid.

**Test.** `a_stolen_node_gets_nothing_from_the_new_ca_until_it_is_resumed`.

**Expected failure.** `test_a_new_ca_vouches_for_no_s3_certificate_from_before` shows what is left.

## The guard had two holes and two false alarms

Model-run tests of clients and of the operator's tools found them.

**How it showed.** Adding a storage node made the same link, unchecked, and so did `pki renew` while control did not answer. And `pki renew` refused though the CA for S3 was new, if 0.4.0 had made it, or it was made before the report.

**Cause.** The guard was in one command, and compared control's list of incidents with a date that `pki new-s3-ca` had noted.

**Fix.** It is in the one function that makes the link, and goes by the folder alone. The folder keeps a stolen node's last files, so it can see whether the present CA for S3 issued that certificate. The date is gone. The CA's own date would not have done, since it comes from another machine's clock.

**Cost.** The folder learns of a waiver of `s3-ca` only at the next `pki new-ca` or `pki renew` that control answers.

**Tests.** `test_no_command_has_a_new_ca_vouch_for_a_stolen_s3_certificate` and `test_a_renewal_takes_a_new_ca_for_s3_from_before_the_report`.
