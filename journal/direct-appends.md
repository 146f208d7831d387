# Large records bypass the page cache

**Problem.** One store took 133 KB records at only 160 to 250 MB/s, and 49% of its CPU went to the kernel zeroing fresh
pages for the page cache. On a virtual machine the first touch of a page is a fault in the host, and each sweep's unlinks
hand the pages back.

I had expected buffered appends to be the cheap ones, since they need no copy of ours.

| 8,000 records of 133 KB, 64 writers, alternately | MB/s | CPU-s/GB, sealing included |
|---|---|---|
| Through the page cache | 191, 152 | 5.1, 5.8 |
| Copied to a reused buffer and written direct | 509, 462 | 1.6, 1.6 |

The machine's load average was about 85.

**Chosen.** A batch whose records average 32 KiB or more is written direct, and padded to whole blocks, so that it shares
no page with a cached batch. Repair's batches are too. Smaller records go through the cache, as a read from the disk
costs them the most. Reads are always cached.

**The price:** about 2 KiB of padding a batch, and the first read of a new large chunk goes to the disk.

A busy segment of small records is also zeroed 512 KiB ahead, so that a sync need not write the file's size. That one
rests on how ext4 works; the machine was too noisy to measure it.
