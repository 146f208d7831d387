# One node's hung access log keeps another from settling

A model-run test of the [wait for the log's files](departures-outrun-access-log.md) found it, and that wait caused it. It has no script.

**How it showed.** Writes to one storage node's `access-log/` hang, while its other files work. Another storage node restarts, and stays at "It is fetching its files of the access log", which does not name the first.
A rolling restart then stalls. By the code, it lasts until the first node is down or evicted.

**Cause.** `await_offer` goes on while the peer is up and answers. The peer answers from memory, while its upkeep is stuck, so no round ends or fails.

**Fix.** A node waits only for peers that are fit. One whose log hangs turns sick, and each of its files has other holders.

**Test.** `test_a_node_settles_though_anothers_access_log_hangs`, which failed before the fix.
