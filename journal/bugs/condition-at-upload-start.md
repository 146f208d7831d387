# A condition at an upload's start was dropped

External script: `clients-condition_at_upload_start_ignored`. Found by a model-run test of the S3 clients.

**How it showed.** s3cmd sends `If-None-Match` for a large file only with the start, and the object was replaced. `DeleteObjects` and `PutObjectTagging` ignored `If-Match` too.

**Cause.** Only three pairs of a condition and a method were refused.

**Fix.** A write takes only the conditions that it judges, by [the lists of headers](event-hold-ignored.md).

**What failed on the way.** `If-Match: *` on a delete marker still succeeds: Ceph's `test_delete_object_current_if_match` requires that, and it removes nothing that a client could read.

**Cost.** s3cmd needs `--disable-multipart` for a conditional put.

**Test.** `test_a_write_that_asks_for_what_is_not_understood_is_refused`. It fails without the fix and passes with it, and the script holds.
