# `CreateBucket` with Object Lock could answer `NoSuchBucket`

Script: `t5clients-create_bucket_answers_no_such_bucket.py`. Found by a model-run test of the S3 clients.

**How it showed.** In a race with a deletion, about one creation in six got a 404.

**Cause.** For a bucket that exists, the gateway reads whether it has the lock, and passed that read's error on.

**Fix.** It answers `OperationAborted`, as S3 does for changes of a bucket that conflict.

**Test.** `a_creation_that_races_a_deletion_is_not_told_that_there_is_no_such_bucket` fails without the fix and passes with it.
