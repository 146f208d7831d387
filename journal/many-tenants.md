# 150 nodes and 3,000 tenants on one machine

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
| The same beside a sweep of 24 GB of copies, 7 to 10 jobs a run, in s | 3.9, 0.2, 4.9; 12.1, 12.7, 12.1 | 2.0, 3.8; 16.3, 13.5 |
| All tenants by one command, in s | 65, 65, 60 | Not run |

**Idle voters.** Renewals are committed in whatever batch has queued, but at 150 a second little queues, so most cost every voter a sync.
Nodes now renew in cohorts of about 32, at fixed times by control's clock. Holding renewals back at the leader was not tried: a disk report
would wait behind its node's held renewal. One cohort for all would be cheaper still, but at 1,000 nodes would take the leader's core for 0.2 s each second.

**A small job beside a large sweep misses its 5 s, and the cause is not known.** The 150 sweeps fill the one disk's queue, and a small job makes
about a dozen syncs and unlinks, one after another. With 40 nodes on a busy machine each sync took 40 to 80 ms, and the job up to 2 s.

- A wrong guess: that idle nodes' blocks had grown to 4 MiB, which would put 2.4 GB in flight. The second column sizes blocks by the rate that a node
  achieves. The worst job was no better, so that was taken out again.
- Not tried: the file system discards blocks as it frees them, and all nodes unlink their segments at about the same time. Unlinking 3.8 GB at once held
  a small sync up for 0.4 to 0.6 s; truncating in steps of 4 MiB cut that to 0.14 s.
- Not tried: a small job has its own lane, but waits for a buffer behind as many as twelve of the large job's blocks.
