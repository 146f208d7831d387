# Buckets escape a quota of objects

**Found by** a model's reading of the journal.

**How it showed.** A tenant that has only a quota of objects makes any number of buckets, whose rows fill the catalog.

**Cause.** Buckets [count only as bytes](buckets-escape-quota.md).

**Proposed fix.** Count each bucket as an object.

**Test.** `test_a_quota_of_objects_limits_buckets` is expected to fail.
