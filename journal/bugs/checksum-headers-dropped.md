# Checksum headers were dropped or misread

Found by a model-run test of the S3 clients.

**How it showed.** A wrong checksum at an upload's start, a wrong type or negative size at its completion, SHA512 as a put's algorithm and a body on a copy all passed. The AWS Common Runtime's `full_object` was refused, and a presigned URL's algorithm was seen only in lower case.

**Cause.** The headers were let through on any write, and these operations did not read them.

**Fix.** Each is checked or refused, and case is ignored.

**Tests.** `test_what_an_uploads_requests_say_is_checked`, `test_a_write_that_asks_for_what_is_not_understood_is_refused` and `test_a_checksum_in_the_query_is_checked`. Seen to fail before the fix and to pass with it.
