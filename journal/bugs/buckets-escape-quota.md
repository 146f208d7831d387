# Buckets escaped the quota

It was left after [the fix for open uploads](open-uploads-escape-quota.md), and a model found it by reading. It has no script.

**How it showed.** A tenant at its quota could make any number of buckets, each with 1 MiB of lifecycle rules, and so fill the catalog.

**Cause.** The census counted no bucket's rows, and no change of a bucket looked at the quota or caused a count.

**Fix.** A bucket's home and settings count as records, and gateways report their changes. At the quota, a new bucket, tags and CORS rules are refused. Making a bucket that exists still succeeds, since clients such as rclone do that before anything else. Lifecycle rules are taken if they are small or do not grow, since a tenant deletes with them.

**What failed on the way.** A tenant that deleted its only bucket and made it again at once was refused, since no count had run yet. `repro/fixed/keys-quota_never_clears` showed that. A new bucket now waits up to 10 s for the count.

**Left.** At its quota, a tenant can still give each of its buckets 4 KiB of rules. A deleted bucket's small row does not count, since the tenant could never free it. A quota of objects alone [limits the number of buckets](buckets-escape-object-quota.md), and no other records until it is reached.

**Tests.** `test_a_tenant_at_its_quota_makes_no_bucket`, `test_a_bucket_that_took_the_whole_quota_can_be_deleted_and_made_again` and `test_a_buckets_rules_count_for_the_quota`.
