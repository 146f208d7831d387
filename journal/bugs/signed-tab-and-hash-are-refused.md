# Signed tab and hash are refused

**This is open.** A model-run test of the known limits found it, with `repro/open/limits-signed_tab_and_presigned_hash_are_refused`.

**How it shows.** A signed header that keeps a tab, and a presigned URL that signs its body's hash, get `SignatureDoesNotMatch`.

**The cause, by reading.** The check always takes `UNSIGNED-PAYLOAD` for a presigned URL, and folds any white space in a header.

**A proposed fix.** Try the signed hash, and the form that folds only spaces, too. Nothing was tried yet.

**The test.** `test_a_signature_may_keep_a_headers_tab` and `test_a_presigned_url_may_sign_its_bodys_hash` are expected to fail.
