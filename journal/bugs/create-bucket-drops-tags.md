# `CreateBucket` dropped its tags

External script: `clients-create_bucket_drops_tags`. Found by a model-run test of the S3 clients.

**How it showed.** The bucket was made without them. `x-amz-object-ownership: ObjectWriter` passed as well.

**Cause.** s3s skipped the element, and nothing read the header.

**Fix.** Both are refused by [the lists](event-hold-ignored.md). An empty list of tags passes, and so does `BucketOwnerEnforced`.

**Cost.** Such a client must call `PutBucketTagging`.

**Test.** `test_a_write_that_asks_for_what_is_not_understood_is_refused`. It fails without the fix and passes with it, and the script holds.
