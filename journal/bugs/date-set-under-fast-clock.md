# A retention that was set under clocks that were ahead ended that much early

External script: `deploy-date_set_under_fast_clock_ends_early`. Found by a model-run test of deployment and clocks.

**How it showed.** With every clock 30 days ahead, a `COMPLIANCE` date 30 days and 10 s away ended after 10 s.

**Cause.** The gateway turned the date into a wait by its own clock and the signature's. SDKs sign with the server's time after a refusal, so both were wrong.

**Fix.** The steady clock must also reach the date itself. A default retention is a period, and is unchanged.

**What failed on the way.** Subtracting a measured lag was thought through and dropped: after a restart of every node, an outage of 30 days cannot be told from a jump of 30 days.

**Cost.** A date that a client gives now ends late by all of control's downtime since the founding, not only by that during the retention.

**Test.** `a_date_that_is_set_while_every_clock_is_ahead_binds_until_it_comes`. It fails without the fix and passes with it, and the script holds.

A model-run test of the fix holds that this cost widens the promise's limit. It was [narrowed](earlier-outage-delays-dates.md) to the outages that no machine has measured.
