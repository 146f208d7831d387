# The cache of data keys evicts

**Problem.** A node kept the first six million data keys that it met, and never another. With 60 million copies, a busy segment that came late asked a key node for ever. That was found by reading.

**Options.**

| Option | Verdict |
|---|---|
| Evict single keys | A key takes 36 bytes in its segment's vector. A general cache takes about 150, so a quarter as many would fit. Not built |
| Evict the least recently used segment | One miss fetches a whole segment's keys. Under even reads nine in ten miss, so each node would fetch 5,000 keys a second for ever, and gain nothing. Not built |
| Count each segment's recent reads, hits and misses alike | Chosen. A segment is fetched once it has eight reads more than twice a victim's. The victim is the least read of eight, which take turns |

Keys that a write or a sweep has at hand cost nothing to get, so they also displace a segment that nobody has read. Counts halve every 65,536 reads.

**Numbers.** From the unit tests in `store/data_keys.rs`: 8,000 segments of which a tenth fit, and 200,000 reads for each row. No real node was run at that size.

| Reads | Misses | Segments fetched |
|---|---|---|
| 400 busy segments, none cached | 3,306 | 400 |
| Then 400 others | 3,894 | 400 |
| Then 400 more, which must displace busy ones | 19,160 | 400 |
| The same, after 8,000 new segments were written | 0 | 0 |
| Evenly over all | 179,755 | 187 |

With eviction taken out, the tests of busy segments and of new writes fail.
