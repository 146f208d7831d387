# A clock that was behind as control returned threw a measured outage away

Script: `t4orders-clock_behind_forgets_measured_outage.py`. Found by a model-run test of [the fix for earlier outages](earlier-outage-delays-dates.md).

**How it showed.** The key nodes came back after 45 s with clocks that were behind for five seconds. From then on every new date ended 47 s late.

**Cause.** Control takes a measurement only up to its wall clock, and each node replaced its own with the first lease's.

**Fix.** Within one boot a node keeps the later of the two. Its own loses 2% of the time that control runs, since a boot clock that runs fast would otherwise gain without bound, and end dates early once the wall clocks jump ahead.

**Cost.** If control's clock stays behind for long, 2% of that time is lost from the measurement.

**Tests.** `test_an_outage_is_remembered_though_control_returns_with_clocks_behind` fails without the fix and passes with it, and the script holds.
`a_measured_outage_outlasts_a_lease_that_lacks_it_but_not_the_drift_that_could_explain_it` covers the 2%.
