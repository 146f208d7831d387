# No shared write log

**Problem.** A segment holds one (tenant, key version), so that a purge is an unlink. With 3,000 tenants writing, nearly
every record then has a sync to itself. One log in front would let them share syncs.

**The rival** is in commit `1dd4389`, behind `KEYFALL_TRIAL_SHARED_LOG=1`. A record is acknowledged once the log is synced,
and then appended to its segment with no sync. A log of 256 MiB is unlinked after the segments that it fed are synced. A
start replays it, and a clean report first retires every log with a record under a revoked key.

## Figures

Six storage nodes and 3,000 tenants on one machine and one ext4 disk, at a load average of 75 to 107 from other work.
**It was not run on separate machines,** and the noise is as large as some of the differences. Each cell has three runs
of 6 to 8 seconds; the sides alternated, on fresh clusters. "Even" is 4 KiB PUTs spread over all tenants, 128 at a time
in the closed loop. The reference mix is 1,200 reads and 320 writes a second of 133 KB on average for one tenant, and a
tenth more for the others. Syncs are the stores'. Cores and bytes are the six nodes', catalog included; the bytes are
as the kernel charges them. No run had a wrong answer.

| Traffic | Side | PUT/s | PUT p99, ms | Syncs/s | Cores | MB/s written | A small tenant's job, s |
|---|---|---|---|---|---|---|---|
| Even, closed loop | Segments | 1,459 / 1,566 / 1,591 | 201 / 188 / 193 | 4,652 / 4,880 / 5,002 | 4.5 / 5.2 / 5.0 | 150 / 150 / 157 |  |
| Even, closed loop | Log | 1,170 / 611 / 2,264 | 225 / 492 / 180 | 2,837 / 1,651 / 5,456 | 4.3 / 2.2 / 7.2 | 256 / 117 / 518 |  |
| Even, 1,500/s | Segments | 1,507 / 1,480 / 1,494 | 229 / 639 / 250 | 4,535 / 4,451 / 4,507 | 4.8 / 5.1 / 7.1 | 143 / 139 / 269 | 0.6 / 1.0 / 1.4 |
| Even, 1,500/s | Log | 1,488 / 1,499 / 1,488 | 459 / 1,278 / 410 | 3,167 / 2,983 / 3,238 | 4.2 / 3.3 / 4.2 | 224 / 208 / 247 | 3.2 / 2.8 / 3.1 |
| Reference mix | Segments | 357 / 347 / 354 | 180 / 377 / 541 | 770 / 768 / 672 | 4.0 / 3.9 / 4.2 | 211 / 198 / 203 | 0.3 / 0.6 / 0.7 |
| Reference mix | Log | 355 / 296 / 283 | 721 / errors / errors | 589 / 543 / 460 | 3.8 / 3.4 / 3.2 | 329 / 274 / 240 | 0.7 / 0.8 / 0.9 |

The log had the best single closed-loop run, and the worst. It did win an earlier series, in which many writes had to create their tenant's segment and sync the
directory (even, 1,500/s, after one object a tenant; the third pair shared the disk with another test cluster):

| Side | PUT/s | PUT p99, ms | Syncs/s | A small tenant's job, s |
|---|---|---|---|---|
| Segments | 871 / 1,498 / 1,499 | errors / 123 / 3,342 | 3,149 / 5,378 / 4,785 | 3.8 / 0.3 / 3.5 |
| Log | 1,511 / 1,491 / 1,504 | 328 / 43 / 623 | 3,968 / 5,837 / 3,784 | 0.5 / 0.9 / 6.1 |

## Chosen: a sync for each segment

A node of the reference installation stores about 16 records a second for all its small tenants together, and even 750 a
second leave few to share a sync. So the log saved at most about a third of the syncs for a PUT, while it wrote every
byte twice and put all tenants in one queue, where segments sync side by side. It also ties tenants together in a purge:
one small tenant's job must first sync every segment that the log fed.

It makes failures harder, too. With the log on, the power-cut tests passed, but at least eleven of the store's and
custodian's other tests failed and the store's suite did not finish. Some may only assume the layout. But a full disk, or
one failed sync, kept a sweep from finishing, and an unreadable log stopped the start.

**What would reopen this:** thousands of tenants that all begin to write at once, as after a restart or `reprotect --all`,
on a disk with slow syncs. Creating segments ahead of their first write would be the smaller remedy.
