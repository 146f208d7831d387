# A replaced access key outlived its overlap by as much as the clocks had been ahead

**Found by** a model-run test of the promises. No release has it.

**How it showed.** Every clock was 600 s or 400 days ahead during `access-key rotate --overlap 8s`, and was then set right. The old key went on working.

**Cause.** The overlap's end was only a date.

**Fix.** It is also kept on the [steady clock](../steady-clock.md), as a retention's is. A retention must not end early, so it waits for both clocks. An overlap must not end late, so either ends it. Listings show the earlier end. The least time would not do, since it can leap by an outage from before the rotation.

**The same kind.** By reading, `access-key overlaps` showed such a key as not in use, since its uses were dated before the overlap's start. A use now moves that start back. And a use under fast clocks before the rotation passed for one in the overlap, so a rotation now moves its date back.

**The other way.** With right clocks, overlaps ended up to 1.6 s early, since control knows the gateways' time only to a second. The leader's own clock now dates the overlap if it is within two seconds after that estimate. `an_overlap_is_whole_though_control_knows_the_gateways_time_only_roughly` checks it.

**Limit.** The steady clock misses the time for which control is down. So after fast clocks, an overlap was longer by [any outage during it](outage-lengthens-overlap.md).

**Tests.** `clocks_that_were_ahead_lengthen_no_overlap`, `clocks_that_were_ahead_hide_no_use_in_an_overlap` and `test_an_overlap_ends_on_time_though_every_clock_was_ahead_as_it_began`.
