# A job for thousands of tenants passed for a hung disk

Seen in `MANY=8000 bench/commands tenants`, with two small objects for each tenant.

**How it showed.** Half a minute into `reprotect --all` or `key rekey --all`, every storage node said that its sweep had got nowhere and that its disk might hang,
while it went on ending tens of sweeps a second. The command advised evicting each node. A node with that trouble is sick, so control may evict it after `evict_after`.

**Cause.** A node judged all its sweeps by the 32 that it lists to control. Those have the most left, so in a long queue they may all be waiting for their turn.

**Fix.** It also counts the bytes that all its sweeps have written. A single sweep that is not queued is still judged by its own figures.

**Tests.** `sweeps_that_wait_hang_only_if_those_that_the_load_leaves_out_stand_still_too` fails without the fix and passes with it.
[The timings](../timing-0.4.md#the-worst-gap-a-job-for-thousands-of-tenants) have the runs on real processes.
