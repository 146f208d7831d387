# Audit entry fits two buckets

**This is open.** A model-run test of users' tasks found it, with `repro/open/user-audit_entry_fits_two_buckets`.

**How it shows.** The audit names a bucket by its creation date, which several can share.

**The cause, by reading.** The entry has only `bucket_created`, which is in milliseconds.

**A proposed fix.** Add the request's id, or a keyed hash of the bucket's name. Nothing was tried yet.

**The test.** `test_the_audit_tells_apart_buckets_that_were_made_together` is expected to fail.
