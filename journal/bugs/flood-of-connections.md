# A flood that outruns a gateway's refusals holds other tenants for seconds

A gateway learns a request's tenant only after the TLS handshake and the signature. Once its cores cannot refuse a flood as quickly as it comes, clients that do not wait open a new connection for each request, which costs more still.
The queue then forms in the sockets and the runtime, where tenants take no turns.

These are runs of `bench/overload` at five times the peak, with five seconds a step and two cores for the servers. The builds took turns. The machine's load average was 110 to 360, so the measured peak varied fourfold. No answer was wrong.

| Build | The flood, a second | The most open files at a gateway | The quiet p99 in ms: reads, writes | Quiet requests that failed |
|---|---|---|---|---|
| 25839a7d | 9,960 | 4,191 | Over 10,000 | 199 |
| | 3,355 | 2,023 | 3,670, 4,456 | 1 |
| | 5,680 | 1,797 | 2,687, 4,719 | None |
| | 11,885 | 1,910 | 721, 885 | None |
| | 9,110 | 1,752 | 3,867, 4,850 | None |
| With [two fixes to the gate](timings-hide-a-flood.md) | 4,455 | 835 | 442, 606 | None |
| | 4,780 | 915 | 1,475, 1,638 | None |
| | 10,480 | 3,721 | **5,243, 5,767** | None |
| | 8,555 | 2,948 | Not given, for the errors | **56** |
| | 9,750 | 1,541 | **2,753, 4,194** | None |

In the worst run, two gateways reached their limit of 4,096 connections, and 3,500 more waited to be accepted at each. In the worst with the fixes, up to 730 waited to be accepted, and 6,400 were opened after the flood's first quarter of a second.
Two slow runs had under 1,800 open files, so handshakes may not be the whole cause. They were not traced. Why the 56 were refused is not known either: the quiet tenant may have had a backlog of its own by then.

**Narrowed.** A new connection now waits for a turn before its handshake (`front/turnstile.rs`). A turn lasts until the thread has run what was ahead of it, so it takes no timer and no estimate of load. Eight pass at once, and four of one address, so a quiet client's new connections do not wait behind the flood's.

**Cost.** One more trip through the runtime's queue for each connection.

**Left.** A quiet client that shares the flood's address waits for its new connections. Refusals on open connections take no turns. `bench/overload` was not run again, since the machine was too busy for it.

**Test.** `test_a_client_does_not_wait_for_a_floods_handshakes` sends 900 handshakes to a frozen gateway, and counts those that are answered before a later client. Without the fix 813 went before a request, and 895 before a handshake from another address. With it, 1 to 9 did. An expected failure for the same address passed in 4 runs of 10, since the runtime wakes connections in no fixed order, and was dropped.
