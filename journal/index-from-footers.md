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

Measured with `examples/sweep_speed` (256-byte chunks, glibc's allocator), on two cores of a 32-core machine whose load
average was between 100 and 200:

| Copies | Start | Sweep | CPU a copy | Peak memory, filling | Peak memory, sweeping |
|---|---|---|---|---|---|
| 600,000 | 0.28 s | 113,000/s | 8.8 µs | 94 MiB | 201 MiB |
| 6,000,000 | 2.4 s, 1.9 s | 85,000/s, 115,000/s | 9.8 µs, 9.6 µs | 474 MiB | 576 MiB, 564 MiB |

The CPU includes the fake key service. About 100 MiB of the peak was the keys and lists of three runs of 32,768 copies,
so a segment now holds at most 16,384.

## What follows from it

- **Open segments are bounded** to 1 GiB in all, because a crash makes the next start scan them. Past that, the largest
  is sealed. With 3,000 tenants writing evenly this makes segments of under 1 MB, which compaction merges eight at a time.
- **Drops go to an unsynced log.** Losing its tail revives only garbage. Segment numbers named in it are never reused,
  or an old drop could hit a new record.
- **A start syncs what it scans.** A killed process may leave records in the page cache alone. A start might prefer such a
  record, unlink its rival, and lose both to a power cut. The crash test fails without that sync.
- **A bad record in the last batch counts as torn,** and so as absent. Calling it damaged would block a sweep on a write
  that nobody acknowledged. If it was real damage, anti-entropy or the survey finds the copy missing.
- **A copy whose head is lost, and which no peer has, is dropped by the sweep.** This departs from rule 3's letter. No key
  can open it and its owner is unknown, so keeping it would block the job for ever even if it were garbage. If it is live,
  the survey blocks destruction and names the object. A read error is no proof of loss, and does block the sweep.
