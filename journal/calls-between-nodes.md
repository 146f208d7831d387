# Calls between nodes

**Problem.** A round trip costs about 200 us of CPU on the real machines, a node may have a thousand peers, and 150 nodes must fit on one machine.
So a connection must be cheap when busy, and cost nothing when idle. These choices were reasoned from that; none was measured against its alternative.

| Choice | Instead of | Why |
|---|---|---|
| Our own frames on tokio-rustls | gRPC | Earlier figures for 128 KiB: 91 us against 202 us |
| A connection for each peer and lane | Priorities on one connection | Bytes that are already in the kernel's buffer cannot be overtaken (rule 12) |
| A 256 KiB read buffer under TLS, freed when empty | A standing buffer, or none | rustls reads a record or less at a time. Standing buffers for 6,000 connections would be 1.5 GB |
| A ping only after a second of silence with a call outstanding | Keep-alives | 150 nodes on one machine have up to 135,000 connection ends to wake |
| Refusing calls past the in-flight limit | Not reading them | A waiting call could be the one that the running handlers need, and pings would go unanswered |
| Probing a suspect peer in the background | Letting suspicion expire | After an expiry, a client's request would pay to find out that the peer is still frozen |

Silence alone cannot mark a peer as suspect, since a long poll is silent too. Only an unanswered probe does.

**Measured** with `cargo run -p keyfall-net --example round_trips`, one run each, in the dev profile, on loopback on a heavily shared 32-core machine.
CPU is for both ends together.

| Request | Back to back: median, CPU | 1 ms apart: median, CPU |
|---|---|---|
| 128 B | 29 us, 33 us | 168 us, 239 us |
| 128 KiB | 132 us, 150 us | 316 us, 419 us |

strace shows one write and one read on each side for a small call. The rest of a lone call's cost is waking up (the figure includes the example's own
timer), so callers gain more from making fewer calls than this layer could by making each cheaper.

**What failed.** The first version closed every incoming connection once the last `Net` handle was dropped, because it took the end of the
certificate watch for a change of trust. Two tests that dropped the server's handle found it.
