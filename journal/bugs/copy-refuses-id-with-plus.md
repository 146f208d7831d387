# Copy refuses id with plus

**This is open.** A model-run test of S3 found it, with `repro/open/s3-copy_refuses_imported_id_with_plus`.

**How it shows.** boto3 cannot copy an imported version whose id has a plus.

**The cause, by reading.** `meant_source` reads every plus as a space, also in the version id.

**A proposed fix.** Do that only before `?versionId=`. Nothing was tried yet.

**The test.** `test_an_imported_version_with_a_plus_in_its_id_can_be_copied` is expected to fail.
