# An empty tenant stayed at its quota

External scripts: `keys-quota_never_clears`, `history-quota_stuck_after_gateway_crash`, `clients-quota_stuck_after_bucket_delete`. Found by model-run tests of keys, of recorded histories and of the S3 clients.

**How it showed.** `tenant usage` said 0 bytes, and every PUT got `QuotaExceeded` for good.

**Cause.** Control counted such a tenant again only when a gateway reported a delete. That word is sent once, from memory, and DeleteBucket did not send it.

**Fix.** A count lapses: after 10 s at the quota, and after 10 minutes below it, where word of writes can be lost in the same way. A count that took long holds for 20 times as long.

**Cost.** An idle tenant with a quota is now counted at those times.

**Test.** `a_quota_clears_though_no_gateway_reports_what_freed_the_space` failed without the fix and passes with it. The three scripts hold.
