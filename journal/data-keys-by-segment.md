# Data keys by segment

**Problem.** A holder asked a key node for the data key of each read, unless it was among the last 65,536. A full node has six million, so most reads
of chunks paid for a second call.

**Chosen.** The store keeps the keys of unrevoked copies beside their segment, at 36 bytes each. A write brings its key, a sweep keeps those that it minted, and a miss
has a background task fetch the rest of its segment's, at 5,000 keys a second. They go with the segment, and before a fence counts as stored. A key that
does not open its copy is a miss.

Six million take 206 MiB, and a full node had 40 MiB to spare. So the cache of chunks gives up what the keys take. A megabyte of keys saves the call
for 29,000 copies, and a megabyte of chunks for eight.

| Option | Why not |
|---|---|
| A larger cache by envelope | About 150 bytes a key, and nothing tells it of deleted copies |
| Evict other segments' keys to make room | Uniform reads would then unwrap 500 keys for each miss. Past the limit, the old cache serves alone |
| Keep the keys on the disk, under a key of the node's | A revoked key's data could be read with no audit entry |

These were weighed by arithmetic. Tests count the calls. One store with six million tiny copies (`examples/sweep_speed`) peaked at 605 MiB after a sweep, against
399 in [an earlier run](index-from-footers.md) with no keys kept. The effect on p99, on the hits of the cache of chunks, and on a whole node's memory was not measured.

At first the cache shrank only as it was read, so a sweep with no readers would have added its keys to a full cache.
