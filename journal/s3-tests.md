# Ceph's s3-tests

The latest run, with [forms](form-uploads.md), had 485 passes, 94 skips, 295 failures for an absent feature and 12 for a fault of the suite. [The manual](../docs/s3.md) has its largest causes.
Seventeen more pass than in the run below, but thirteen of those only expect a refusal, which their Version 2 signature brings. Most other tests of forms fail for that signature too.

## Before forms

Of the 886 tests in `test_s3.py` and `test_headers.py`, at commit `5b39871` of [s3-tests](https://github.com/ceph/s3-tests), 468 passed.
Another 94 skip themselves, since they need Ceph's own logging, more storage classes or a second cloud. The other 324 fail: 312 for a feature
that is [absent](../docs/s3.md#what-is-absent), and 12 for a fault of the suite.

| Absent feature | Tests |
|---|---|
| ACLs, which many tests use only to set up a public bucket | 91 |
| Bucket policies, public access blocks, ownership controls and IAM | 87 |
| SSE-C, and a bucket default other than `AES256` | 61 |
| Lifecycle transitions, logging and torrents | 5 |
| Uploads from HTML forms | 32 |
| Signature Version 2 | 25 |
| Ceph's unordered listings and usage figures | 5 |
| Access across tenants, and anonymous access | 5 |
| A PUT with no length | 1 |

| Fault of the suite | Tests |
|---|---|
| The suite removes or empties `Authorization` or `Content-Length`, and boto3 puts it back: `*_bad_authorization_empty`, `*_bad_authorization_none`, `object_create_bad_contentlength_none` | 5 |
| It expects a bucket to have no default encryption, or `aws:kms` to need a key id, unlike AWS: `get_bucket_encryption_s3`, `get_bucket_encryption_kms`, `delete_bucket_encryption_s3`, `sse_kms_no_key` | 4 |
| It expects the location `us-east-1`, for which S3 gives none: `bucket_get_location` | 1 |
| It sends UTF-8, and reads the same bytes back as Latin-1 or expects them to be refused: `object_set_get_unicode_metadata`, `object_read_unreadable` | 2 |

To run the suite:

1. Create a tenant for each of its three S3 users.
2. In its config, set each user's `user_id` and `display_name` to the owner's id in that tenant's `ListBuckets`. Set `api_name` to `us-east-1`.
3. Run the tests one at a time, since some count their user's buckets:

   ```sh
   S3TEST_CONF=keyfall.conf pytest s3tests/functional/test_s3.py s3tests/functional/test_headers.py
   ```

The counts above combine several runs. The tests of expiry all pass, but need `lifecycle_day = "10s"`, except for the three that check the date in `x-amz-expiration`.

The tests that send CORS requests fail in their set-up, which uses a public ACL or Signature Version 2. The six that use presigned URLs pass once that ACL is taken out.
After a restart of every node, the clean-up of `object_lock_changing_mode_*` can fail, since a retention then ends a moment late.
