# Checked load with no coordinator

**Problem.** The load runs on up to 1,000 small machines, beside the nodes, and every read must be checked. Any traffic or
CPU that it uses is taken from what it measures.

| Choice | Instead of | Why |
|---|---|---|
| Bodies are an AES-CTR stream keyed by (seed, name, generation, size), with generation and size in front | A digest kept by the writer | The reader needs nothing from the writer, and AES is ten times as fast as SHA-256 here |
| One writing machine for each object | Free overwrites | Generations then rise, so a stale read shows without a history |
| A fresh size for every overwrite | A size fixed by the name | Under Zipf the top key takes 5% of the requests, so its one size would shift the mean |
| Held writes carry a CRC32 | `Content-MD5` | MD5 of a 16 MiB body would stall the sending thread for 25 ms, which would show as the store's latency |
| Counts in buckets of 1/32 octave, deflated | HdrHistogram's format | Two histograms a second from 1,000 machines must fit in 64 MiB, and its header alone is 40 bytes |

These were chosen by arithmetic; the alternatives were not built. A read that is stale only with respect to another
machine's write goes unnoticed until the writer reads back. The fault run covers that.

## Hot keys that all machines overwrite

With one writer for each object, the hottest key of a run on 995 machines was overwritten only four times a second. `--write-to shared` lifts that for the 1,000 most popular objects.

| Check | Why, or why not |
|---|---|
| Generations must rise | Wrong: of two concurrent writes, the one that began first may win |
| Compare with the writer's clock, plus the timeout | It would miss anything less than 10 s stale |
| Merge all machines' histories afterwards | Exact, but the result files would be a thousand times as large |
| **Each machine checks its own history** | Chosen. Content that it has seen replaced must not come back. That needs no clock but its own, and only that generations are unique, so each machine takes every N-th microsecond |

## 300 million objects

The table of newest generations had 8 bytes for every object, or 2.4 GB on each machine. It is now a map of the overwritten ones. Finding the last own object walked through all of them, and is now arithmetic.

A preload resumes without a file of its own, since a replaced machine would not have it. It goes in blocks of 16,384 objects, so a binary search over the blocks' first objects finds where it stopped.
Rewriting that block would add held versions, so each of its objects is looked up first. This was tested with 34,000 objects, and has not run at full size.
