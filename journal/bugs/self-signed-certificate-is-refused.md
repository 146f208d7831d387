# A self-signed certificate, and a CA file from Windows, were refused

External scripts: `repro/open/assume-self_signed_certificate_is_refused`, `repro/open/stress-webhook_ca_with_bom_is_refused`. Found by a model-run test of the import and the webhook.

**How it showed.** Both refused a server whose certificate from `openssl req -x509` was given as the CA. `webhook set --ca` refused a byte-order mark.

**Cause.** rustls takes no certificate that is marked as a CA for a server's own. The file was read as plain UTF-8.

**Fix.** One verifier for both also takes a certificate that equals a given one, after checking its dates and name. The CA files and AWS's profiles are read as all other text is.

**Test.** `test_a_self_signed_certificate_is_trusted_only_as_given_named_and_dated` failed before the fix. It also demands the refusal of another, a misnamed and an expired certificate.
