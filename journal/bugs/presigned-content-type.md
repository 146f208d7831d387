# A presigned PUT with content headers in its query was refused

External script: `clients-presigned_put_with_content_type_refused`. Found by a model-run test of the S3 clients.

**How it showed.** The URLs of the JavaScript SDK 2 got 501.

**Cause.** They were taken for unknown parameters.

**Fix.** They count as headers, and win over unsigned ones.

**Cost.** None that was seen.

**Test.** `test_content_headers_may_come_in_the_query`. It fails without the fix and passes with it, and the script holds.
