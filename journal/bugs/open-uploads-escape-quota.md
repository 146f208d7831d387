# Open uploads escape quota

**This is open.** A model-run test of S3 found it, with `repro/open/s3-tenant_at_quota_fills_the_catalog`.

**How it shows.** A tenant at its quota can fill the catalog with open uploads and delete markers.

**The cause, by reading.** `create_multipart_upload` checks no quota, and the census counts no upload's row.

**A proposed fix.** Check the quota there, and count open uploads. Nothing was tried yet.

**The test.** `test_a_tenant_at_its_quota_starts_no_upload` is expected to fail.
