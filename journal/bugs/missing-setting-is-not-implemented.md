# `mc stat` called a private bucket public

External script: `clients-missing_policy_is_not_implemented`. Found by a model-run test.

**How it showed.** `mc stat` printed "Anonymous: Enabled", though unsigned requests were refused.

**Cause.** Reading a setting that Keyfall lacks gave 501, and `mc` takes any answer but `NoSuchBucketPolicy` for a policy.

**Fix.** All 21 reads of such bucket settings answer as S3 does when none is set: a 404 with the setting's own code, or an empty document. The bucket must exist. Writing them still gives 501.
The codes are those of S3's clients and reference as remembered; none was compared with AWS itself.

**Test.** `test_a_setting_that_keyfall_lacks_reads_as_not_set` fails on 8b37ca8.

**A check that changed.** The fault run tells whether a gateway accepts an access key by asking for an operation that Keyfall lacks. That was `GetBucketPolicy`, and is now `CreateSession`.
