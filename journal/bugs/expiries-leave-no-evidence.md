# Expiries leave no evidence

**This is open.** A model-run test of users' tasks found it, with `repro/open/user-expired_objects_leave_no_evidence`.

**How it shows.** Objects that a lifecycle rule removed between the leak and the revocation are nowhere in the evidence. An expiry leaves no record, and no caveat says so.

**The cause, by reading.** `Expirer::expire` only counts a metric. Records are made by gateways alone.

**A proposed fix.** Give each expiry a record in the access log, as S3 does. Nothing was tried yet.

**The test.** `test_the_evidence_names_an_object_that_expired_after_the_leak` is expected to fail.
