# A quota that was lifted and put back was not enforced

Found by a model-run test of the fixes to ranges and quotas. Script: `t6ranges-quota_put_back_is_not_enforced.py`.

**How it showed.** A tenant wrote 2,000 objects with no quota. Under its earlier quota of 1,000 it then wrote on for minutes.

**Cause.** Control kept the count from before, and gateways report no activity of a tenant without a quota.

**Fix.** Control forgets the count of such a tenant.

**Cost.** None.

**Test.** `a_quota_that_is_put_back_counts_what_was_written_without_it` was seen to fail without the fix and to pass with it, and the script holds.
