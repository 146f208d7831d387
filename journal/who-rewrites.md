# Each node rewrites its own copies

**Problem.** A chunk has three copies. Each node can rewrite its own, or one can rewrite the chunk and ship the result.
Shipping opens, seals and checks a chunk once in place of three times, and needs a third of the data keys.

**The rival** is in commit `fd8524b`, behind `KEYFALL_TRIAL_SHIP=1`. The chunk id picks the member that rewrites, with the
same checks and audit. It sends batches of 1 MiB, four at a time for each run, while it rewrites the next segment. The
others admit them through the door, sync, and unlink old files as these empty. What does not arrive they rewrite
themselves. In the one job whose logs I read, nothing was left to that.

## Twelve real 2-core nodes

Both sides at a fixed 450 MB/s, one 18-second run each.

| Share of the reference load | Side | MB/s a node | Read p99 | Sent by a node |
|---|---|---|---|---|
| Half | Own copies | 426 to 446 | 111 ms | None |
| Half | Shipping | 171 to 199 | 1,147 ms | 133 MB/s |
| Full | Own copies | 171 to 293 | 160 ms | None |
| Full | Shipping | 70 to 93 | 1,606 ms | Not recorded |

## Six nodes on one machine

Unpaced, under 330 reads and 44 writes a second, open loop, in the order run. Other work kept the 32 cores at a load
average of 60 to 89, so p99 says little. CPU is the storage nodes', less what the load took just before the job.

| Side | GB of copies | Job | s/GB | CPU-s/GB | Background bytes sent | Key calls | Read, write p99 (before the job) |
|---|---|---|---|---|---|---|---|
| Own | 2.08 | 2.2 s | 1.1 | 1.5 | 3 MB | 54 | 188, 287 (22, 31) ms |
| Ship | 2.36 | 7.2 s | 3.1 | 4.1 | 1,578 MB | 36 | 467, 401 (303, 303) ms |
| Own | 2.57 | 3.4 s | 1.3 | 1.2 | 4 MB | 72 | 152, 180 (82, 98) ms |
| Ship | 2.77 | 6.1 s | 2.2 | 3.8 | 1,847 MB | 36 | 180, 213 (63, 92) ms |
| Own | 2.97 | 2.9 s | 1.0 | 1.3 | 5 MB | 75 | 197, 193 (46, 68) ms |
| Ship | 3.13 | 5.1 s | 1.6 | 2.8 | 2,093 MB | 36 | 221, 229 (33, 57) ms |

No run had an error or a wrong answer. With pacing on, other work held both sides to 19 to 74 MB/s a node on this machine, which
tells them apart no further ([pacing](pacing.md) has those runs).

**Chosen: own copies.** They are over twice as fast on real nodes, at a tenth of the p99, and take about a third of the
CPU even on loopback. Shipping saves little cipher work, as TLS encrypts and decrypts each shipped copy again. It won
only on key calls, of which both sides make under one for 200 copies. It also lets one bad processor spoil all three copies.

**What could have favoured the rival.** A node's share is scattered through its segments, so it reads more than a third
of them, in short blocks. Laying out segments by shipper would mend that, but not the bytes on the network.
