# Signed tab and hash are refused

A model-run test of the known limits found it, with `repro/open/limits-signed_tab_and_presigned_hash_are_refused`.

**How it showed.** A signed header that keeps a tab, and a presigned URL that signs its body's hash, get `SignatureDoesNotMatch`.

**The cause.** The check always took `UNSIGNED-PAYLOAD` for a presigned URL, and folded any white space in a header.

**The fix.** If the usual spelling fails, the check tries the hash in `x-amz-content-sha256`, and the form that folds only spaces. The body was already checked against that header.

**The cost.** A look for a tab in the signed headers of each request. A wrong signature is tried in up to eight spellings.

**The test.** `test_a_signature_may_keep_a_headers_tab` and `test_a_presigned_url_may_sign_its_bodys_hash` failed without the fix and pass with it. The second also sends other bodies to that URL. The script and its control hold.
