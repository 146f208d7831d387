# Sixty million copies on a node

**Problem.** The largest tenant gives a node six million copies, and the others have data too. The index was 256 sorted vectors for each group, so filling and dropping were quadratic. At 60 million it peaked at 4.4 GiB.

All figures are single runs of `store_speed`, with one-byte chunks in about 120,000 files on a memory disk. The machine had 32 cores and a load of 40 to 190.

## The index

| Option | Bytes a copy | |
|---|---|---|
| A B-tree, or vectors that split in two | About 70 | Arithmetic: random inserts leave leaves 69% full |
| Small vectors that grow by an eighth | About 56 | Arithmetic. They move between the allocator's size classes all the time |
| Entries of 40 bytes | 8 fewer | Needs a table of segment numbers, and lower limits on offsets |
| **Leaves of 64 entries, which even out with 15 neighbours before one is added** | 55, measured for the whole process | One size class, and a start sorts in the memory that the entries stay in |

At first a leaf at the end of a group had only eight neighbours, and the test of memory failed at 54 bytes for the leaves alone. It now takes the rest from before it.

| On the same files, with the allocator's defaults | Before | After |
|---|---|---|
| Start | 21 s, peak 4,018 MiB | 32 s, peak 3,433 MiB |
| 1.2 million more copies | 39.7 CPU-s, peak 4,499 MiB | 16.9 CPU-s, peak 3,575 MiB |
| A lookup meanwhile: p99, worst | 224, 503 ms | 30, 215 ms |
| Drop a group of two million | 16.6 CPU-s | 4.8 CPU-s, in the run below |

`bench/full-store`, which has the server's settings for the allocator:

| Step | Seconds | CPU-s | Peak, MiB | A lookup's p99 and worst, ms |
|---|---|---|---|---|
| The first six million | 36 | 68 | 359 | 8, 49 |
| The next 48 million | 506 | 523 | 2,901 | 68, 307 |
| The last six million | 43 | 67 | 3,210 | 22, 68 |
| Start | 21 | | 3,176 | |
| Summarize, list and look up all | 11 | 10 | 3,218 | 27, 56 |
| Sweep six million, which fills the cache of data keys | 226 | 156 | 3,460 | 39, 353 |
| Drop a group | 8 | 5 | 3,460 | 18, 34 |
| Drop 40% of the rest | 148 | 71 | 3,564 | 101, 207 |
| Start, with 26 million drops in the log | 24 | | 2,016 | |
| Compact 35 million | 453 | 323 | 2,016 | 23, 331 |
| Drop all groups at once | 168 | 133 | 2,016 | 83, 183 |

**The waits say little.** A thread that holds the lock may itself wait for a core. Beside a step that only read, on a small store, the worst lookup took 15 to 94 ms. By the code, the lock is held for at most 1,024 entries or segments, or one segment's drops. A quiet machine has yet to confirm that.

## What else grew with the count

These were found by reading, and not measured apart.

| | Was | Is |
|---|---|---|
| A hand-over | Copied its group, and a node that leaves hands over all at once: a second index | Goes by a 32nd of the group |
| The log of drops | Collected under the lock and held whole, at 16 bytes a drop | Written in batches, and held at 4 bytes a drop |
| Lists of segments, several times a second in a job | 13 MB under the lock | Pages |
| A segment's damaged copies | A lookup of every damaged copy on the disk | Kept by segment |

A member that lacks a few thousand scattered copies still has every slice listed to it, which is 2 GB from each peer in all. Finer summaries would mend that.

A restart brought back about a thousand dropped copies, and I suspected the new log. The old code does the same, and neither does without a custodian. The likely cause is the example, which stops a compaction between its sync and its swap. Such copies are garbage, which the scrub condemns again.

## Descriptors

Cached reads of 1,000 bytes on ext4, one at a time, with 2,048 descriptors kept:

| Files that are read | 1,000 | 12,000 | 107,000 |
|---|---|---|---|
| A read, µs | 5.5, 5.7, 8.3 | 49 | 129, 41, 102 |

A miss costs a change of thread and an `open`: about 20 µs of CPU, or half a percent of a core at a node's 220 reads a second. A node with so many real segments has few of them in the page cache, and changes thread anyway. So the cache stays as it is.
