# A tenant at its quota grew by tagging its objects

**Found by** a model-run test of the fixes to quotas.

**How it showed.** With a quota of 20 kB, tags on 300 empty objects took a tenant to 1.19 MB.

**Cause.** `PutObjectTagging` never asked about the quota.

**Fix.** It is refused at the quota, unless it removes all tags.

**Test.** `test_a_tenant_at_its_quota_tags_no_object`.
