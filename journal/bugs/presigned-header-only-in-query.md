# A presigned PUT with metadata, from the JavaScript SDK 2, was refused

Found by a model-run test of the S3 clients.

**How it showed.** It got `SignatureDoesNotMatch`, unless the header was also sent.

**Cause.** That SDK moves a header into the query, and still lists it as signed.

**Fix.** A signed header that was not sent is taken from the query, from where the request takes it too. A URL that is signed for one payload is still refused: Keyfall lacks that feature.

**Cost.** One more look at the query for each signed header.

**Test.** `a_signed_header_that_was_moved_into_the_query_counts_as_sent_only_if_it_is_heeded_there`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.

A model-run test of the fix found that it took any header from the query. So a signed `Range` that was only there passed the check, and the whole object was sent.
The signature now takes only the headers that the request takes: `x-amz-` and content headers. The same test covers that.
