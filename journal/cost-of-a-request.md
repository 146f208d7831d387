# Where a request's CPU goes

**Problem.** The reference load nearly fills a 2-core node before any job starts.

I expected one or two large items. `perf` on six nodes at the reference rates found none:

| A write, on a busy machine | Share |
|---|---|
| Applying it to five catalog replicas | 10% |
| Writing and syncing the Raft log | 10% |
| Sending on sockets, TLS included | 10% |
| Receiving | 7% |
| Switching tasks in the kernel | 8% |
| MD5 | 5% |

A read made about 6 sends and 4 futex calls; a write 14 sends, 21 futex calls and 5 syncs. The same read costs more
at 220 a second a node than at peak, where messages share calls and threads stay awake.

| Tried | Result |
|---|---|
| Zeroing a busy Raft log 256 KiB ahead, so that a sync need not write the inode | Kept. Inode writes were 4% of a write's profile. Not timed alone |
| Reading small frames without the 256 KiB buffer | Kept. Not timed alone |
| Fat LTO with one codegen unit | No gain: 20,354 against 19,409 GET/s, 5,779 against 6,491 PUT/s at 4 KiB. The build took 441 s, not 144 |
| `--threads 1` against 2, at the reference rates | Reads 1,008 and 914 us against 1,174 and 1,179; writes 4,073 and 4,076 against 4,405 and 4,864. But peak rates fall by 16 to 41%, so it is not the default |
| `MIMALLOC_PURGE_DELAY=-1` | 3 to 18% more requests a second in one run, about as much as runs differ. Not kept: memory would never be given back |
| Three storage nodes with four threads, against five with two | 25,134 against 21,501 GET/s and 6,717 against 5,776 PUT/s at 4 KiB; 12,620 against 10,432 and 3,350 against 2,824 at 128 KiB. One run |

**Weighed, not built.** Sending the data key with each copy would spare the first read its unwrap, which I put at a fifth
of a call for each read; a wrong key would make a good copy look damaged. Counting the asking gateway's own replica
toward a read's quorum would save a round trip, but only in small clusters.

At 32 connections Keyfall uses 7 to 9 of its 12 cores, so the chain of hops sets its peak. The next gains are fewer
serial hops for a GET, and fewer copies of a large PUT (`memmove` is 12% of one at 128 KiB).
