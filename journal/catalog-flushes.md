# The catalog starts its own flushes

**Problem.** The first real cluster with 6 million objects (`bench/operations 6000000`) grew by about 16 MB a second
on each node, from a moment that differed by node, and gave nothing back when the writes ended. No test had written
enough to meet a long compaction.

I first suspected a reader that pinned old memtables, then the allocator. Reading fjall 3.1.13 gave a cause that fitted
every symptom. Each commit to a full memtable puts a request in the worker's queue of 1,000. If a compaction lasts that
many commits, the queue is full. The worker takes a request, a commit refills the slot, and the worker then adds the
flush to its own queue with a blocking send. With one worker, nothing is ever flushed again. I did not catch the stuck
thread itself; the evidence is the code and the table below.

| Option | |
|---|---|
| A second worker | Not tried: the first one spins while another compacts, and a node has two cores |
| **Set fjall's limit out of reach, and seal the memtable from our write-back task** | One request for each flush, so the queue cannot fill |

| 6 million objects a node, one run each | Before | After |
|---|---|---|
| Peak memory, job included | 4,362 MiB | 1,012 MiB |
| Clean stop | 11.4 s | 0.19 s |
| Start after it | 84 s | 1.7 s |
| Writing the objects | 255 s | 264 s |

The price is one more use of an interface that fjall hides from its documentation. The version was pinned already.
