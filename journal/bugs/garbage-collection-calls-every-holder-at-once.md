# Garbage collection called every holder at once

**How it showed.** In a model of 995 one-core nodes with `delete_grace` at 20 s, read p99 was 482 ms. At 3,000 nodes it was 1,089 ms, and ranges lost their leaders. By default collection begins after ten minutes, so short runs never met it.

**Cause.** A round's chunks lie on nearly all nodes, and were written by nearly all gateways. The leader asked all those gateways for their floors at once, and then told all holders at once. A thousand calls and their replies are half a second of a small machine, and clients and Raft queued behind them.

**Fix.** Eight calls are under way at a time. A plain window would let eight frozen nodes stop a round for their 10 s of timeout, so a call stops counting after 200 ms.
A first try began another call whenever none had ended for 20 ms. Each silent node then widened the window for good, which the second test showed.

**Tests.** `holders_are_told_a_few_at_a_time_and_silent_ones_hold_up_no_others` and `gateways_are_asked_for_their_floors_a_few_at_a_time`. With no limit on the window, both failed with "600 calls at once".
