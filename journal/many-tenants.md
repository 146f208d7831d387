# 150 nodes and 3,000 tenants on one machine

## At rest

`bench/tenants`, on a quiet machine with 32 cores and one disk. The first column has three runs of 09ca4ba. The second has two of
697870f, built without LTO and with `IDLE_S=6`. A run has 20 revocations and 20 small jobs.

| | Before | After |
|---|---|---|
| An idle voter's CPU, ms a second | 114, 91, 85 | 21, 21 |
| Its Raft calls a second | 191, 167, 151 | 22, 23 |
| An idle storage node's CPU, ms a second | 3.7, 3.5, 3.5 | 3.4, 3.2 |
| Its calls a second: 1 renewal, 3 comparisons, 1 for Raft | 5 | 5 |
| Revoke: median, and worst, in ms | 96, 95, 100; 140, 166, 119 | 101, 95; 119, 150 |
| A near-empty tenant's job, likewise | 155, 153, 156; 181, 186, 198 | Not run |
| All tenants by one command, in s | 65, 65, 60 | Not run |

**Idle voters.** Renewals are committed in whatever batch has queued, but at 150 a second little queues, so most cost every voter a sync.
Nodes now renew in cohorts of about 32, at fixed times by control's clock. Holding renewals back at the leader was not tried: a disk report
would wait behind its node's held renewal. One cohort for all would be cheaper still, but at 1,000 nodes would take the leader's core for 0.2 s each second.

## A small job beside a large sweep

The goal is 5 s. In those five runs, beside a sweep of 24 GB of copies, the worst jobs took 12.1, 12.7, 12.1, 16.3 and 13.5 s.

**The cause.** Every sync, rename and unlink of every node was timed, and the kernel stacks of blocked threads were sampled. No single step
stood out. The sweeps keep 150 to 260 requests in the disk's queue, so any request takes 15 to 45 ms. A sync is several requests in a row (data, inode,
flush), and takes 50 to 200 ms. A job is about forty syncs in a row. One of 4.0 s, from the times of its syncs:

| Until, in s | Step |
|---|---|
| 1.0 | The new key's file and directory, and the commit |
| 1.4 | The fence: sync, rename, sync the directory |
| 2.0 | The audit entry; read, write, two syncs and unlink; the walk's sync, on one node |
| 2.9 | Counters and reports of all nodes, the catalog's proof, and the destruction, over several commits |
| 3.4 | The roster, and erasing the key's file |
| 4.0 | The key nodes' reports, the audit and the certificate |

**The choice** (`custodian/give_way.rs`). If a new job's fence takes over 50 ms beside a large sweep, that sweep rests for a second, works for a second,
and rests once more. All nodes get the fence together, so those that share a disk rest together, with no message between them. A disk that
syncs quickly sees no rest. However many jobs come, the large sweep keeps half of the time, which may put it under its deadline's floor for that long.

Other programs were using the machine during these runs. Each entry is one sweep.

| Sweep | Build | Worst small job, in s | The sweep, in s |
|---|---|---|---|
| 16 GB, no ballast | Without rests | 4.0, 3.5 | 13, 11 |
| | With rests, jobs up to 2 s apart | 1.8, 1.4, 1.4 | 22, 17, 15 |
| 24 GB, no ballast | Without rests | 4.9, 5.5 | 20, 17 |
| 24 GB, `bench/tenants beside_sweep` | 12d64c1, without rests | 4.1 (median 2.6) | 15 |
| | bdb044a, with rests | 3.0, 1.9, 2.4 (medians 0.6, 0.6, 0.7) | 28, 31, 30 |

**The 12 to 16 s did not come back, even without rests, so they remain unexplained.** The first step above comes before any storage node knows of the job,
so no rest shortens it.

Not chosen:

- Fewer syncs. Most are needed by a rule, and they are spread over every step, so removing one saves 3%.
- Less in flight. One block for each of 150 nodes would still be a queue of 150. A shorter one needs a rate far under the pacer's least, steered by the blocks'
  own latency, which would also hold back a node alone on a slow disk. Not built.
- The kernel's idle class for the sweep's I/O. It lets clients starve the sweep, whatever its deadline. Not built.

Wrong guesses:

- That idle nodes' blocks had grown to 4 MiB. Sizing them by the rate achieved gave the 16.3 and 13.5 s, and was taken out again. Requests average 0.2 to 0.7 MB.
- That freeing large files holds up small syncs. Those unlinks take up to 2.3 s, as the file system discards their blocks, but no sync passed 0.6 s.
- That the small job waits long for a buffer behind the large one's blocks. Its whole rewrite was a sixth of the job above.

The stacks also showed two fifths of the sweeps' blocked threads waiting on a file's extent tree, which writes out of order made ext4 grow and shrink,
with a discard each time. See [the rewriter](segment-rewriter.md).
