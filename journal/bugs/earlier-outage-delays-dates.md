# Every earlier outage is added to new dates

Open. The cost of [the fix for clocks that are ahead](date-set-under-fast-clock.md), found by a model-run test of that fix. The last release ended these on time.

**How it shows.** The cluster is stopped for 40 s. Later a retention, or a destruction ordered through the API with no `Date` header, is set for 4 s away. Neither is over 16 s after its time.

**Cause.** The steady clock must reach the date too, and it lags by all of control's downtime since the founding.

**Tests.** `test_an_earlier_outage_does_not_lengthen_a_retention` and `test_an_earlier_outage_does_not_delay_a_destruction`, both seen to fail.
