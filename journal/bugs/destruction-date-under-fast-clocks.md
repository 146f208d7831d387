# A date of destruction came early if every clock was ahead at the order

Script: `t4orders-destroy_at_under_fast_clocks.py`. Found by a model-run test of [the fix for a clock's jump](clock-jump-destroys-early.md).

**How it showed.** The nodes' clocks and the operator's were 30 days ahead. `key destroy --at` a date 30 days away took the key in 10 s.

**Cause.** Any order with a `Date` header became a wait from that header's time, which is right only for `--after`.

**Fix.** A time is now a date, which the cluster's least time must reach. It becomes a wait only if that ends no sooner, as when the cluster was founded under a clock that was ahead, or if the caller says `?delay=true`, as `--after` does. Earlier releases ignore that parameter.

**Cost.** `--at` is late by [outages that nothing measured](earlier-outage-delays-dates.md), as a retention date is. Those cannot be told from clocks that are ahead.

**Test.** `test_a_date_binds_though_every_clock_is_ahead_and_a_delay_is_only_a_delay` fails without the fix and passes with it, and the script holds.
