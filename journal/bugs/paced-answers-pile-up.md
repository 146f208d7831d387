# A rate of bytes lets one tenant take every connection

**Found by** a model-run test of the limits.

**How it showed.** A tenant with 1 MB/s sent 300 GETs a second for 20 kB. None got `SlowDown`. After 15 s its answers held all 4,096 connections of the gateway, and another tenant's new ones got no answer.

**Cause.** `Rates::admit` goes by the debt that has been charged. Bodies are charged a piece at a time, so that stays near 1.5 s however many wait. They count against no limit of the tenant.

**Proposed fix.** Count at admission the bytes that admitted answers have yet to be charged, and hold a tenant to four fifths of the busy connections.

**Test.** `test_a_tenant_that_asks_far_more_than_its_rate_is_told_to_slow_down` is expected to fail. It counts the downloads that are admitted, and stops well short of the limit on connections.
