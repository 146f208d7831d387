# Buckets escape quota

**This is open.** It was left after [the fix for open uploads](open-uploads-escape-quota.md). It has no script.

**How it shows.** A tenant at its quota can make any number of buckets, each with 1 MiB of lifecycle rules, and so fill the catalog.

**The cause.** The census counts no bucket's rows, and no change of a bucket looks at the quota.

**A proposed fix.** Count those rows as records, and refuse new buckets at the quota. Small lifecycle rules must still be taken then, since a tenant deletes with them. Nothing was tried yet.

**The test.** `test_a_tenant_at_its_quota_makes_no_bucket` is expected to fail.
