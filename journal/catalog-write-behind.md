# Commits are applied in memory

**Problem.** Applying a commit on five replicas was a tenth of a write's CPU. Each one put six rows into fjall, of which
four were bookkeeping: the range's header, the gateway's floors, the new reply, and a tombstone for the last. It also
waited whenever fjall synced its journal.

The Raft log already is the durable record. So a replica now keeps its changed rows in a persistent map on top of the
database, and another thread writes them out every 256 KiB, with one header and only the replies that are still needed.
A reader clones the map and takes a view under one lock. Splits and condemnations are still written at once, so a parent
is never stored without its child, and the floors on disk are never ahead of the rows. The bucket's row, which every
request begins with, is remembered beside the map.

| Six nodes at the reference rates, 1 KiB, one profile each, busy machine | Before | After |
|---|---|---|
| A write: time in the catalog, the object model and fjall, on all nodes | 407 us | 258 us |
| A read: the same | 97 us | 82 us |

That is 2% of a whole write, which did not show in the total (6.48 against 6.54 ms). I had expected more. What is left
is mostly the kernel waking threads for calls and syncs. A lone request is now sent by its own task, which saves a
spawn and a channel; that was not timed alone.

## Memory

`cargo run --release -p keyfall-catalog --example scale -- 6000000`: the catalog alone, one voter, scattered names,
mimalloc, one run each on a busy machine.

| | CPU for each object written | Peak memory |
|---|---|---|
| Before | 138 us | 720 MiB |
| Applied in memory | 96 us | 674 MiB |
| And disk work on six threads (with 1,024 writes at once, not 256) | 69 us | 385 MiB |

I suspected memtables and caches. But the same database, reopened, needed 170 MiB, and the process had 64 threads:
while fjall compacts, every range's applies leave the async threads, and each new thread kept a heap. Cache and memtable
sizes are unchanged.

## Listing and the survey

A page of 1,000 keys took 2.7 ms of CPU at 60,000 objects, and 2.6 to 2.7 ms at 6 million, with alike profiles. Right after
the fill, before the threads were bounded, it took 4.2 to 4.7 ms. Decompression is 1.4% of a page, so it stays on. The
earlier 6.9 ms was from the dev profile with three nodes in one process, and was not repeated.

A survey read the extents twice and kept every owner's name. It now reads them once, and looks up names only for chunks
that lack copies: 1.9 us a chunk against 3.6. Its first 512 rows used to be polled by themselves, which cost each range a
call to nearly every node; they now join the first batch, and batches grow with the cluster. Beside clients, each
slice of rows and each call is followed by a rest as long as itself. The effect on p99 at 150 machines is not measured.
