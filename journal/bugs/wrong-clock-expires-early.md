# A wrong clock made a lifecycle rule act early

Scripts: `repro/open/s3-rule_deletes_young_object_from_before_upgrade`, `repro/open/s3-fast_clocks_expire_before_the_announced_date`. A model-run test of the S3 interface found them.

**Shown.** A rule of 365 days deleted an object that was a minute old, since 8b37ca8 had dated it by a slow clock. Clocks that were ahead deleted an object almost a day before its `x-amz-expiration`.

**Cause.** A version with no reading of the steady clock was aged from its date. And only wall clocks judged the rounding up to midnight.

**Fix.** The steady clock waits for the midnight too. A version or upload with no reading counts from the upgrade to format 6, plus a day for the midnight. An imported version still counts from its own date.
Bounding a date by the bucket's creation was rejected, since that date came from one clock too.

**Cost.** What was written before format 5 expires later, by up to a rule's whole period and a day. A cluster did not note when it got format 5, so that time cannot count.

**Tests.** `clocks_that_are_ahead_do_not_skip_the_wait_for_midnight` and `what_has_only_a_wall_clocks_date_is_aged_from_the_upgrade`.
