# Copy refuses id with plus

A model-run test of S3 found it, with `repro/open/s3-copy_refuses_imported_id_with_plus`.

**How it showed.** boto3 cannot copy an imported version whose id has a plus.

**The cause.** `meant_source` read every plus as a space, also in the version id, and an id with a space is refused.

**The fix.** Only the part before `?versionId=` has two readings. `UploadPartCopy` shares the function.

**The cost.** None.

**The test.** `test_an_imported_version_with_a_plus_in_its_id_can_be_copied` failed without the fix and passes with it. The script and its control hold.
