# Audit entry fits two buckets

A model-run test of users' tasks found it, with `repro/open/user-audit_entry_fits_two_buckets`.

**How it showed.** The audit names a bucket by its creation date, which several can share.

**The cause.** The entry has only `bucket_created`, which is in milliseconds.

**The fix.** A request gets its id as it begins, and both entries have that id. A plain hash of the name would let anybody with the audit test a guess, and a keyed one would need a command to look it up.

**The cost.** The id names the bucket only for as long as the access log, or an export of it, has the record.

**The test.** `test_the_audit_tells_apart_buckets_that_were_made_together`, which also finds both buckets in the access log.
