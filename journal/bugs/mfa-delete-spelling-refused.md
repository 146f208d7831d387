# minio-py could not set versioning

Found by a model-run test of the S3 clients.

**Cause.** It spells the element `MFADelete`, which counted as unknown.

**Fix.** That spelling passes with the value `Disabled`.

**Test.** `test_mfa_delete_may_be_off_in_either_spelling`. Seen to fail before the fix and to pass with it.
