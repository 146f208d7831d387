# Open uploads escape quota

A model-run test of S3 found it, with `repro/open/s3-tenant_at_quota_fills_the_catalog`.

**How it showed.** A tenant at its quota can fill the catalog with open uploads and delete markers.

**The cause.** `create_multipart_upload` checked no quota, and the census counted no row of an upload, a part or a marker.

**The fix.** At a quota no upload starts, and no marker is imported. From format 6, the rows of markers, open uploads and their parts count for the quota of bytes, and at a quota a delete adds a marker only if that hides an object.

Counting them as objects was rejected. A tenant's last allowed object could then not be sent in parts, and a delete would take a tenant to its quota of objects.

**The cost.** Two more scans for each slice of a survey. Deletes in a tenant near its quota cause counts.

**What is left.** [Buckets and their settings](buckets-escape-quota.md), and [the names and metadata of versions](buckets-escape-object-quota.md), came to count only later.

**The test.** `test_a_tenant_at_its_quota_starts_no_upload` and `test_records_with_no_data_count_for_the_quota` failed without the fix and pass with it. The script and its control hold.
