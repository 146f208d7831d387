# The access log

**Problem.** After a leak nobody could say who had read what. The audit has only reads under a revoked key, and a breach report needs those from before the leak was known.
So the log must always be on, at 38,000 requests a second from 3,000 tenants on 150 gateways, for 90 days.

## Where to keep it

Only the last was built. The other rows are arithmetic.

| Option | Cost | Verdict |
|---|---|---|
| An object under the tenant's key for each tenant and gateway | Up to 450,000 objects for each flush | Too many |
| The same, through one owner for each tenant | 1,500 PUTs a second at a flush of 2 s, and a merger behind them | Every job would rewrite the log, the leaked key would open it, and usage, exposure and certificates would each have to leave it out |
| Objects of a hidden tenant | 75 PUTs a second, and a merger | It gets repair for free. But it needs the catalog and the key service, so it fails in the outages that it should record, and every list of tenants needs an exception |
| The audit's chains | About 10 TB on each voter | Key nodes have small disks |
| **One stream of files for each gateway, on three nodes** | Three appends and syncs for each node every 2 s, however many tenants there are | Chosen. It needs its own repair, about 200 lines |

A frame has one compressed, sealed section for each tenant, so a query reads a head and one section of each file. A segment ends at 4 MiB of records or after an hour, and is then rewritten as one frame.
Each holder seals under its own sealing key, so no new key exists. The price is that deleting a tenant rewrites each file that has it, where a key of its own could just be destroyed.

## Naming what is missing

I first planned to number batches and count dropped records. That misses a start that left nothing, and gives no times. Instead segments tile time, and a stream's last one says whether the node stopped cleanly.
Control adds when each node joined, and when its lease ended. A crash, an overflow, expiry, lost holders and the time before the upgrade are then one case: time that no segment covers.

Asking holders for their coverage first was rejected: one that died before its segments were read would leave no gap. The cursor carries each gateway's progress, about 25 bytes each, and only segments that were read advance it.

## Measured

One run, with a development build on a busy shared machine: three storage nodes, 2,500 reads a second of the usual size mix through one gateway.

| | |
|---|---|
| Records, and the gateway's own count of requests | 64,341 and 64,341, with no gap and no id twice |
| CPU samples in the log's own functions and in LZ4 | 0.4%. That leaves out its allocations and its time in the kernel, and small objects would give a higher share |
| On disk | 33 bytes a record, with only 300 names. At that size the target's 90 days take about 200 GB on each node |
| Reading all of it | 0.6 s |

## With 3,000 tenants

A frame has one section for each tenant, and most then hold one or two records. I expected compressing and sealing each alone to cost 8%, and let small tenants share blocks of 32 KiB (commit 6d501964).

A build without LTO could switch the log off, and change the layout, while it ran. Five storage nodes on a quiet machine served 8,100 requests of 4 KiB a second, nearly all reads, 99% of them from 2,999 small tenants.
There were six rounds of 12 s for each mode, in random order.

| Log | CPU a request, us | Mean | p99, ms | Median |
|---|---|---|---|---|
| Off | 793, 798, 894, 863, 736, 831 | 819 | 9.2, 8.4, 9.0, 8.7, 7.9, 8.2 | 8.6 |
| A section for each tenant | 767, 814, 886, 866, 773, 803 | 818 | 8.4, 7.7, 15.6, 8.7, 8.7, 9.0 | 8.7 |
| Shared blocks | 781, 810, 932, 973, 814, 847 | 860 | 7.9, 8.1, 10.2, 10.0, 14.8, 9.0 | 9.5 |

Within a round, the log's cost was between -3% and 5%, so this alone hardly resolves 3%. One profile of each, on an overloaded machine where many requests were refused, gave
1.8% of samples to the log's functions and the threads that write it, and 1.5% with shared blocks. That leaves out the gateway's allocations and the network.

So the guess was wrong, and the log is within its budget as it was. Shared blocks gained little in the profile and lost the timed runs, for no reason that I found. They were taken out again.

## In the fault run

The fault run's clients note every request, and the log is compared with that by request id. Two rounds with 14 faults found 225,542 requests in the log, 1,059 inside named gaps, and none missing or invented.
The check first took two records of status 499 for one record given twice: a request gets its id only with its answer.
