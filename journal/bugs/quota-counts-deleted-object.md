# Quota counts deleted object

**This is open.** A model-run test of S3 found it, with `repro/open/s3-quota_refuses_tenant_well_below_it`.

**How it shows.** A tenant well below its quota can get `QuotaExceeded`. If it deletes an object and at once uploads the next, both can be counted. The audit then has a false `quota-reached`.

**The cause, by reading.** `enforce_quota` sleeps for half a lease, and then adds the newest running uploads to a count that has a since deleted object.

**A proposed fix.** Count again after the sleep if a delete was reported. Nothing was tried yet.

**The test.** `test_a_tenant_that_stays_below_its_quota_is_not_refused` is expected to fail.
