# `ListBuckets` failed for good beside many tags

External scripts: `stress-list_buckets_outgrows_frame`, `clients-list_buckets_fails_with_many_tags`. Found by a model-run stress test, and by a model-run test of the S3 clients.

**How it showed.** Nodes with no replica of the range answered 503.

**Cause.** The reply had each bucket's tags, and passed the 32 MiB of a frame.

**Fix.** It leaves them out, so a full page has about 1 MiB.

**Cost.** None that was seen.

**Test.** `a_listing_of_buckets_does_not_grow_with_their_tags`. It fails without the fix and passes with it, and both scripts hold.
