# A restarted node took every peer's handshakes at once

Found by reading. No run on machines has shown it.

**Cause.** Each node reopened a closed link at its next check, which is every second. So a restarted node of 1,000 got 2,000 handshakes in a second, which is several seconds of one core, while it had to renew a lease of 5 s.
Its listener had the library's backlog of 128, so the kernel also dropped most of those connections, and Raft's among them.

**Fix.** In a cluster of N nodes, each looks for closed links only in one of N / 100 checks, chosen by its id. A restarted node then hears from about 100 peers a second. Up to 100 nodes nothing changes, and a call that needs a link still opens it at once.
The listener has a backlog of 4,096, as the S3 listener had.

**Not chosen.** Fewer handshakes at once on the server. The accept queue has no priorities, so Raft's connections would wait behind all others, and a few mute connections would fill the slots.

**Tests.** `a_thousand_peers_reconnect_over_ten_checks_and_a_few_in_one` failed with the period at one check: all 1,000 came in the first. `a_burst_of_connections_waits_for_a_listener_that_is_busy` timed out with a backlog of 128.
