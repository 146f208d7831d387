# `UploadPart` ignored `Content-Range`

Found by a model-run test of the S3 clients.

**How it showed.** A piece was stored as the whole part.

**Cause.** Only `PutObject` checked that header.

**Fix.** Both share the check.

**Test.** `test_what_an_uploads_requests_say_is_checked`. Seen to fail before the fix and to pass with it.
