# An index in memory, derived from the segment files

**Problem.** A node holds 6 million copies, must stay under 1 GiB, and must serve within 10 s of a crash. A swap must
move the index atomically, and the clean report must not depend on the index being right.

**Chosen.** Nothing but the segments is stored. A sealed segment ends in a footer, and a start reads the footers into
256 sorted vectors for each group, at 48 bytes a copy. A swap is then a change in memory after one sync of the new
file, and "the move is durable" (rule 2) means that the new file is. After a crash both records may exist, so the start
reads both segments and keeps a sound record, then an unfenced one.

| Option | Why not |
|---|---|
| An index in fjall | A second sync for each write, and a second store that can disagree with the files or lose batches silently |
| Hash maps | Up to 2.3 times the entries' size just after growing, and no order for anti-entropy's slices |
| Scan every file at each start | 800 GB |

These were weighed by arithmetic; only the chosen one was built.

## Measured

All on a 32-core machine whose load average was between 100 and 240. First one store on two cores, with
`examples/sweep_speed` and tiny chunks. Its CPU and memory include the fake key service.

| Copies | Version | Start | Peak memory after it | Sweep | Peak memory after that |
|---|---|---|---|---|---|
| 6,000,000 | First, glibc's allocator | 2.4 s, 1.9 s | | 85,000/s, 115,000/s | 576, 564 MiB |
| 6,000,000 | With mimalloc, as in the server | 2.3 s | 528 MiB | 217,000/s | 625 MiB |
| 6,000,000 | Footers read twice, to size the vectors first | 2.2 s | 362 MiB | 210,000/s | 592 MiB |
| 6,000,000 | 8,192 copies a segment, not 32,768 (kept) | 2.5 s | 394 MiB | 186,000/s | 598 MiB |
| 6,000,000 | The same with `MIMALLOC_ALLOW_THP=0` | 2.1 s | 320 MiB | 182,000/s | 399 MiB |
| 600,000 | The kept version | 0.2 s | 78 MiB | 171,000/s | 256 MiB |

I blamed the sweep's 200 MiB on the keys and lists of large segments, and was wrong: most of it is the allocator's huge
pages. Filling to 6,000,000 peaked at 550 MiB.

Then three `dev` nodes, with the first version. The machine took about 4,000 small writes a second, so 6,000,000 was not
reached.

| Copies a node | Whole job, proofs included | Peak memory of a node, before and after the job | Restart after `kill -9` |
|---|---|---|---|
| 293,000 | 5.4 s: 54,000/s | After: 573 to 602 MiB | |
| 1,868,000 | 33.2 s: 56,000/s | 725 to 754 MiB, then 881 to 940 MiB | S3 answered after 1.4 s; 304 MiB |

Another 4 million copies would add over 200 MiB, which is past 1 GiB unless huge pages are turned off or other parts of
the node shrink.

## What follows from it

- **Open segments are bounded** to 1 GiB in all, because a crash makes the next start scan them. Past that, the largest
  is sealed. With 3,000 tenants writing evenly this makes segments of under 1 MB, which compaction merges eight at a time.
- **Drops go to an unsynced log.** Losing its tail revives only garbage. Segment numbers named in it are never reused,
  or an old drop could hit a new record.
- **A start syncs what it scans.** A killed process may leave records in the page cache alone. A start might prefer such a
  record, unlink its rival, and lose both to a power cut. The crash test fails without that sync.
- **A bad record in the last batch counts as torn,** and so as absent. Calling it damaged would block a sweep on a write
  that nobody acknowledged. If it was real damage, anti-entropy or the survey finds the copy missing.
- **A copy whose head is lost blocks the sweep, unless it is the only one.** At first the sweep dropped it whenever no peer
  supplied another, and left the blocking to the survey. A model's review found two holes. A survey sees only what has committed,
  so with every copy's head damaged, the key could go and the write commit afterwards. And a peer that was merely down
  counted as having none, so the last ciphertext of a held chunk could be unlinked, though footer and catalog hold all
  that its head did. Now it goes only if both other members are witnesses and answer that they have no copy, sound or
  damaged, as an acknowledged chunk has two. The price: the blocker names the chunk and not its object, and garbage that
  lost its head on two nodes blocks the job until one of them is evicted.

## Six million, measured whole

`bench/count OBJECTS`: three nodes on twelve cores of a quiet machine, each with a copy of every object. Reads of another tenant's
128 KiB objects fill the chunk caches before the job. One run of each size.

| | 600,000 | 6 million |
|---|---|---|
| Peak memory of each node, after the writes | 253, 249, 249 MiB | 630, 687, 616 MiB |
| After the reads | 540, 533, 520 MiB | 893, 946, 861 MiB |
| After the job | 571, 553, 548 MiB | 922, 984, 881 MiB |
| The job, proofs included | 3.3 s: 181,000 copies/s | 31.7 s: 189,000 copies/s |
| From the start after a kill until it has served reads | 1.7 s | 3.1 s |

The index did not have to shrink. The gains were a change of allocator, fewer threads in the catalog, and the chunk cache. A heap
profile showed a cached chunk of 64 bytes taking 400 and counted as 192, because it held on to its whole record; small chunks are now
copied out. The margin is only 40 MiB. Entries of 40 bytes would add 48 MB to it, at the price of a table of segment numbers.
