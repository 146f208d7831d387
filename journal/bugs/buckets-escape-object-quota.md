# Buckets escape a quota of objects

**Found by** a model's reading of the journal.

**How it showed.** A tenant that has only a quota of objects makes any number of buckets, whose rows fill the catalog.

**Cause.** Buckets [count only as bytes](buckets-escape-quota.md).

**Fix.** A tenant may have as many buckets as its quota allows objects. The gateway counts them before it makes a new one. Counting each bucket as an object was rejected: a tenant with a quota of 1,000 could then no longer store 1,000.

**The reverse.** Under a quota of bytes alone, empty objects cost nothing, whatever their names and metadata. A version now counts at least as much as its row. From format 8 a delete reports that as freed.

**Cost.** A new bucket of a tenant with a quota of objects takes two more reads, and one for each further thousand buckets. Requests at the same moment can pass the limit together. An object of under about 150 bytes counts as more than its size.

**Test.** `test_a_quota_of_objects_limits_buckets` and `test_records_with_no_data_count_for_the_quota` with empty objects failed without the fix.
