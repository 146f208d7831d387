# Quota counts deleted object

A model-run test of S3 found it, with `repro/open/s3-quota_refuses_tenant_well_below_it`.

**How it showed.** A tenant well below its quota can get `QuotaExceeded`. If it deletes an object and at once uploads the next, both can be counted. The audit then has a false `quota-reached`.

**The cause.** `enforce_quota` slept for half a lease, and then added the newest running uploads to a count that had a since deleted object.

**The fix.** Only uploads that ran from before the count until after it are added. That is what was running before, less what has been committed since, and no more than is running afterwards. Counting twice and taking the lesser was rejected, since each count can find another object. A count in which a merge and a split made two ranges overlap is now made again.

**The cost.** Beside many quick writes, a slow upload counts for less, by what those commit in half a lease.

**What that left.** Ranges count at slightly different times, so data that moves from one to another during a count can be in it twice.

**The test.** `test_a_tenant_that_stays_below_its_quota_is_not_refused` failed without the fix and passes with it. The script and its control hold. `an_upload_does_not_count_beside_an_object_that_was_deleted_before_it` forces the order.

**The second fix.** Before a new refusal, control waits half a lease for the gateways' reports, and takes off what was freed since the count began. A delete of unknown size voids one count, but not two in a row, or a tenant could put its refusal off for good.
The first draft took overwrites off every count. Two tests on processes then never got their refusal, since their probe overwrites one object. So overwrites alone take off only bytes, and only once.
Each new refusal comes 2.5 s later, and a tenant can stay over its quota by what it frees during a count and that wait. Two counts in a row that each meet a move of unknown size can still refuse it.

**Its tests.** `data_that_moves_to_another_range_during_a_count_does_not_count_twice`, which was the expected failure, and `deletes_during_every_count_do_not_keep_a_tenant_from_its_quota`. Both run on control with stand-ins for two ranges.
