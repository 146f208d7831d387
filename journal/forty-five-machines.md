# Each change by itself, on 45 machines

**Questions.** One machine cannot answer them, since its nodes share a disk and no host stalls them one by one.

1. Against 0.3.0, in turns and beside the floor: are clients' p99 and a job's time better?
2. What does each of calm leaders, fewer probes, the starved gateway's gate and tenants' windows gain by itself?
3. From what size does a code raise write p99 by under a tenth?
4. [The device had no request for a third of a sweep](where-the-time-goes.md). Do deeper queues shorten the job, and what do clients pay?

Forty-five is the size of the earlier run beside the floor, and gives a p99 enough requests in a few seconds.

**Answers.** Calm leaders cut write p99 by over a quarter on ordinary gateways. The other changes show nothing above the noise. Over all gateways, p99 is that of the two or three machines whose hosts take their cores, and a job ends with those machines too. With no job, 3+3 costs no p99 from 64 KiB. Deeper queues speed a sweep by a quarter, but did not shorten a job.

## Method

The set had 45 storage machines and five key machines, all of four cores, whose hosts took a median of 0.2 cores and up to 2.6. Each cluster was aged, with 8.5 GB of the tenant's copies a node, 900 tenants and the reference load. Both builds had 16 codegen units and no link-time optimisation. The new one was e873cc1c, so it lacks the later work on jobs, windows and CPU. Pairs are reads, writes, in ms.

A trial build read its switches from a file each second, and all machines changed them at the same moment, each switch with a period of its own. So both sides of a switch met the same machines within seconds.

## Against 0.3.0

Each row is a new cluster's first job, in the order of time. No request failed, and no answer was wrong.

| | Job, s | p99 in it | The floor's `get`, `put-direct` | Ratios | Without the worst four gateways | Ratios before the job |
|---|---|---|---|---|---|---|
| 0.3.0 | 29.9 | 86, 98 | 64, 56 | 1.35, 1.75 | 51, 61 | 1.36, 1.67 |
| New | 24.9 | 68, 76 | 48, 49 | 1.40, 1.54 | 53, 59 | 1.30, 1.45 |
| 0.3.0 | 25.2 | 52, 61 | 39, 39 | 1.34, 1.58 | 42, 51 | 1.26, 1.82 |
| New | 27.3 | 70, 80 | 58, 51 | 1.19, 1.56 | 45, 54 | 1.17, 1.29 |
| 0.3.0 | 24.1 | 102, 117 | 74, 68 | 1.39, 1.73 | 44, 55 | 1.22, 1.64 |
| New | 27.8 | 88, 96 | 66, 70 | 1.34, 1.38 | 57, 68 | 1.42, 1.40 |

The jobs and the reads are level. The writes' ratio fell from 1.73 to 1.54 in a job, and from 1.67 to 1.40 without one. The targets are 1.0 and 1.2, and both are missed. On this set 0.3.0 was far from its earlier 2.0 and 2.7, so most of that difference is the machines'.

Two more turns were spoiled by my script, which began the load before two machines had stored their objects. Those objects gave 404, and the 0.3.0 job never ended; its cause was not found, since the script wiped the cluster. The script then got a barrier.

## Why the targets are missed

- **One gateway of 45 has 2.2% of the requests,** so p99 over all is about the worst gateway's median. In one run the host took 2.4 of that machine's cores. Its median read took 176 ms, and the floor's 84 on the same machine. The median gateway had a p99 of 32, 44.
- Such a machine has under the 1.8 cores that the node, the load and the tunnels need together. The floor's requests are a sixteenth as many, and have a thread to themselves. So only less CPU, or a load balancer that avoids the machine, can close that gap. Its gate refused 764 requests in one spell, and the gates of the set 1,486 at the start of another run.
- A node used 0.88 cores with no job, which is 3.2 ms a request. A third of that was the kernel's, and no function of Keyfall's had over 0.5% of the machine.
- The floor's `put-direct` has no leader, and its `put`, which has one, was only 1.1 to 1.4 times quicker than Keyfall.

## Each switch

These leave out the worst five gateways of each run. With them, the spells of one machine decided every pair.

| Switch | Seconds a side | With it | Without | Verdict |
|---|---|---|---|---|
| Calm leaders | 30 | 56, 60 | 68, 84 | Kept. Writes over 50 ms fell from 4.5% to 1.9% |
| Their ratio at 1.2, not 2 | 30 | 59, 68 | 56, 60 | Not taken |
| Fewer probes | 45 | 53, 60 | 56, 68 | Kept. They fell from 28 to 14 a second; CPU was level |
| The starved gateway's gate and mark | 45 | 52, 60 | 57, 68 | Kept |
| Tenants' windows | 45 | 57, 68 | 53, 60 | Kept for [what they do beside a flood](windows-as-shares.md) |
| The gate at all | 45 | 55, 66 | 54, 62 | Kept, likewise |
| Hedges at the 70th percentile, not the 90th | 45 | 56, 65 | 54, 62 | Not taken. They cost 2% more CPU |

Switches that should do nothing here differ by 8 ms, so that is the noise, and only the first row is beyond it. The gateway's own lease was not switched, and no disk was seen to stand still.

## The codes

| Coded from | 3+3 | 4+2 | Cores a node, with 3+3 |
|---|---|---|---|
| Never | 53, 61 | 53, 59 | 0.894 |
| **64 KiB for 3+3, and 128 for 4+2** | **51, 61** | **51, 68** | 0.944 |
| 256 KiB | 48, 55 | | 0.908 |
| 512 KiB | 49, 61 | 52, 60 | 0.905 |

Each cell has 16 to 20 s. Over all gateways, write p99 went from 113 to 115 with 3+3, and from 92 to 106 with 4+2. Reads met a mix of copies and shards in every slice, so only the writes compare.

So 64 KiB seemed free for 3+3. [Beside a job](hundred-and-fifty-machines-with-a-code.md) it was not, and its threshold is 256 KiB. 4+2 costs 15% at p99. It keeps its threshold, since whoever chooses it wants the space. A wait of 20 ms for the last shard, in place of 100, gave 55 against 68, but the reads moved as much, so that is noise.

## Deeper queues

The sweep had three reads and three writes at the disk in place of one each, or transfers of at least 2 MiB, through four jobs.

| MB/s a node | Neither | Large transfers | Deep queue | Both |
|---|---|---|---|---|
| Nodes under 580 MB/s | 469 | 478 | 500 | 595 |
| The rest | 729 | 758 | 731 | 883 |

Each of the two raised the share of writes over 50 ms by a fifth to a third. So I tried both only on the nodes that control marks as behind, in turns, with 43 machines sending load.

| | Job, s | p99 |
|---|---|---|
| As it is | 19, 28, 35 | 109, 121; 139, 147; 123, 139 |
| Those behind hurry | 32, 22, 24 | 369, 336; 172, 197; 129, 143 |

**Not kept.** No job was shown to end sooner, and p99 was higher in each pair. The last nodes are mostly those that lack cores, and their own clients set p99. One job's proof took 8 s in place of 1, which was not traced.

**The fullest node had 1.35 times the mean of the tenant's bytes,** and the emptiest a sixth of it, since gateways avoid slow members and the preload lasted only a minute. An even spread would have given the slow machines more. With work in proportion to speed, plain copies would have taken 12 s. With each machine's real share the last would have taken 25, and so did the job.

The runs took 206 core-hours, of which about 50 went to the spoiled turns.
