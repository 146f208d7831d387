# The full tables of release 0.2.0

[Performance](../docs/performance.md) gives each figure once. These are the tables that it draws on, with the earlier builds that ran beside 0.2.0.

## 150 aged machines

These are virtual machines with four cores and 16 GiB, beside five key nodes with eight cores. Their speeds differ by up to two times, and their hosts take over two cores from some.
Their network runs through tunnels, which take about half a core at the reference load. Each storage node also sends its share of the load to its own gateway.

The cluster is aged, with about 350 ranges and 12.5 GB of the tenant's copies on each node. The builds have no link-time optimisation or profile.
Each row is one run on the same set of machines. **One set can be far faster than another.**

```sh
keyfall bench run --endpoint http://127.0.0.1:9000 --credentials tenants.json --objects 4500000 --small-objects 188 \
  --reads 30000 --writes 8000 --duration 115s --machines 150 --machine $i --start-at $t --out $i.result
# Machine 0 adds: --job big --job-after 60s
keyfall bench report *.result
```

**The goal of 30 minutes with p99 under 50 ms in every ten seconds is missed, and 0.2.0 is no better than 8b37ca8 during a job.** On this set, p99 was over 50 ms even with no job.
No request to a running node failed, and no answer was wrong. Each pair is for reads and writes, in ms.

| Case | Job | Projection | p50 before | p99 before | p50 during | p99 during | p99 in the job's worst 10 s |
|---|---|---|---|---|---|---|---|
| A first job | 44 s | 47 minutes | 12, 16 | 56, 68 | 15, 22 | 78, 92 | 86, 106 |
| A second, with uniform keys | 50 s | 53 minutes | 12, 16 | 51, 66 | 15, 19 | 70, 74 | 86, 86 |
| A third, with one node frozen and another killed for 12 s | 37 s | 39 minutes | 12, 16 | 57, 74 | 14, 20 | 66, 78 | 80, 90 |
| 8b37ca8, a first job, on 149 of the machines | 42 s | 45 minutes | 18, 16 | 72, 74 | 18, 19 | 70, 74 | 90, 98 |

- The slowest machines set the time. In the first job, the median node swept at 608 MB/s, which projects to 22 minutes. Revoking took 176 ms, and the catalog's proof 0.9 s.
- With no clients and no Keyfall, a plain copy of the segment files ran at 810 MB/s on the median machine and 394 on the slowest. That alone projects to 34 minutes.
- With no job, the median machine kept 1.9 cores busy, of which Keyfall used 0.9. During the job those were 2.5 and 1.5. No node used over 780 MiB.

The [journal](final-runs-on-machines.md) has the details.

On a far worse set, a later build's sweep took 90 s, which projects to 99 minutes. There p99 was 721 ms in the job's worst ten seconds, against 309 for a bare program, and 0.27% of requests failed. [Where its time went](where-the-time-goes.md) is measured for each machine.

## 300 million chunks

The same kind of cluster held 300 million objects of 256 bytes, a fifth of them under legal hold, in about 550 ranges. One job rewrote all their copies under the reference rates.
**This proves the count, not the bytes:** the copies came to 410 GB, not 120 TB. The command is the one above, with `--objects 300000000 --size 256B --duration 420s`, and the job begins after 30 s.

**The job took 5 minutes 3 seconds, so the goal of ten minutes is met. The goal for p99 is missed.** None of 17.6 million requests failed, and no answer was wrong.

| | One run |
|---|---|
| Revoking | 1.5 s |
| Rewriting 898 million copies | 222 s |
| Proving 300 million chunks in the catalog | 79 s |
| Read and write p99 before the job | 43, 49 ms |
| During the job | 63, 80 ms |
| In the worst 10 s, as the proof began | 303, 672 ms |
| A storage node's peak memory, preload included | 1.3 GiB on the median node, and 1.8 at most |
| A key node's peak memory | 365 MiB at most |
| CPU during the sweep | 1.6 cores on a storage node, and 3.9 on each key node |
| `reprotect --dry-run` | 18 s |
| Ready again, after every node was killed and started | 2.7 s for the median node, and 5.6 s for the last |
| A random read-back after that restart | All 1,503,769 objects were right, and so were their holds |

`exposure`, on eight cores, had listed 240 million of the 300 million versions when it was stopped after five and a half minutes. **Its goal of three minutes is missed.**
That build read fewer ranges at once, and took more CPU for each row. A [projection from one machine](listing-300-million.md) gives 0.2.0 170 to 200 s.

## 995 nodes

995 storage nodes of one thread each ran on 199 machines of four cores, beside five key nodes of eight cores. They had 3,000 tenants and a `delete_grace` of 20 s, and the large tenant's new bucket had 398,000 objects.
The whole reference load began at once, and a job followed after 40 s. Five storage nodes and control's leader were killed as it swept, and were started again 15 s later. There was one run of each release, without link-time optimisation.

| Pairs are reads, writes | 0.2.0 | 8b37ca8 |
|---|---|---|
| Errors at live nodes, and wrong answers | 0 in 4.2 million requests | 0 in 2.9 million |
| The job, over 250 GB of copies | 24 s | 23 s |
| p99 in the load's first ten seconds, ms | 655, 672 | 1,016, 426 |
| p99 in the ten seconds before the job | 100, 115 | 92, 80 |
| p99 through the job and the kills | 295, 205 | 279, 121 |

The unavoidable work alone had a p99 of 65 and 90 ms on those machines, and 70 and 130 beside a plain copy, with no kills. The goal is 1.5 times that, so **the job's p99 misses it.**
A node used 0.2 cores and at most 430 MiB. With all nodes overwriting the same 1,000 objects for 20 s, there was no error, and p99 was 168 and 193 ms.

**This does not show service on 995 machines.** There an earlier build, 3383ef1, failed 59% of requests. Here 8b37ca8 failed none. A busy node here has a whole core, and other cores do its network's work.

## Machines with one core

**The goal of service on 1,000 machines has not been tried with 0.2.0 or 0.3.0.** The largest cluster had 495 storage machines of one core, and five key nodes of eight.
It had 1,486 tenants, a `delete_grace` of 20 s, and a new bucket of 198,000 objects. Half the reference load gives each machine what it would have among 995.
This is one run, without link-time optimisation, of a build whose gateways gave up sooner on a chunk's relay. No answer was wrong.

| Load, in order | Failed at live nodes | Read and write p99, ms |
|---|---|---|
| Half the reference load, starting at once, for 40 s | None | 442, 819 |
| That load through a job of 9.4 s, in which five nodes and control's leader were killed | None | 352, 573 |
| The minute after the job | None | 168, 221. In the worst 10 s, 1,507 and 721 |
| All machines overwrite the same 1,000 objects | None | 148, 205 |
| The whole reference load for 40 s, which is more than the cores can do | 10%, all with `SlowDown` | |
| Half the load again, 13 s later | None | 262, 467 |

The unavoidable work alone had a p99 of 34 and 45 ms on those machines, with no job or kills. **The goal of 1.5 times that is missed: through the job, p99 was 10 and 13 times as long.**
The [journal](thousand-machines.md) has the details.

## One machine

These runs used virtual machines with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk, which all nodes share. Unless a section says otherwise, nothing else ran, the servers had 12 cores, and the load had four others.
Nodes talk over TLS, and clients over plain HTTP. Settings are the defaults. Slashes separate runs, and the [journal](figures-of-0.2.md) has their output. No run gave a wrong answer.

The build is `cargo build --release`. The profile-guided build of `deploy/release-archive` has not been timed for 0.2.0 or 0.3.0.

### Beside MinIO and SeaweedFS

`DURATION=3s bench/side-by-side` uses 32 connections in a closed loop, and 10,000 objects of each size. Reads follow a warm-up, and every store encrypts.
Keyfall has five storage nodes and three key nodes. MinIO is one process with four drives. SeaweedFS keeps three copies, and does not sync them. No store gave an error.

| Requests a second | Keyfall | MinIO 2025-01-20 | SeaweedFS 4.18 | Keyfall over the better peer, by medians |
|---|---|---|---|---|
| GET 4 KiB | 25,837 / 25,448 / 23,624 | 15,911 / 15,174 / 13,872 | 15,761 / 14,260 / 14,519 | 1.7 |
| PUT 4 KiB | 6,573 / 6,785 / 6,023 | 1,270 / 1,266 / 1,135 | 3,936 / 3,659 / 3,630 | 1.8 |
| GET 128 KiB | 11,631 / 12,119 / 10,940 | 9,691 / 9,808 / 8,278 | 8,511 / 8,242 / 8,026 | 1.2 |
| PUT 128 KiB | 3,418 / 3,371 / 2,851 | 1,105 / 1,116 / 897 | 2,272 / 2,319 / 2,362 | 1.5 |

**The goal of twice the better peer is missed.**

### Requests and a job

Release 0.2.0 took turns with the one before, 8b37ca8, on machine A, and with the baseline, 8a1b900, on machine B. The two machines are of one kind, but compare only columns of the same machine.

`bench/everyday` runs five storage nodes. Peak rates are in a closed loop, with 128 connections for 4 KiB and 64 for the reference mix. The fixed rate is 3,000 reads and 800 writes of 4 KiB a second. No request failed.

| | A: 8b37ca8 | A: 0.2.0 | B: 8a1b900 | B: 0.2.0 |
|---|---|---|---|---|
| Peak GETs of 4 KiB, thousands a second | 52.9 / 48.9 / 45.3 | 35.2 / 39.1 / 41.1 | 49.7 / 52.4 / 50.9 | 36.4 / 38.5 / 36.9 |
| Peak PUTs of 4 KiB, thousands a second | 12.9 / 12.4 / 12.8 | 10.6 / 10.8 / 11.4 | 9.8 / 9.5 / 9.2 | 10.6 / 10.9 / 10.4 |
| Peak of the mix, thousands a second | 7.9 / 8.2 / 8.8 | 8.2 / 8.4 / 8.7 | 8.1 / 8.4 / 6.9 | 8.2 / 8.3 / 7.7 |
| p99 at the fixed rate, ms | 5.6 / 8.1 / 6.5 | 6.8 / 7.0 / 6.1 | 78 / 5.8 / 90 | 8.1 / 8.4 / 7.3 |
| `key revoke`, ms | 54 / 79 / 55 | 65 / 63 / 62 | 56 / 57 / 79 | 73 / 61 / 59 |

**At their peak, small GETs are 20% slower than in 8b37ca8, and small PUTs 15% slower.** Against the baseline, small GETs are 27% slower and small PUTs 12% faster. The mix is as fast as in both.

`bench/reference-load requests idle_job` runs six storage nodes, each with 220 reads or 59 writes a second. It then times a job on 4 GB, or 12 GB of copies, with no clients. CPU is that of all nodes.

| | A: 8b37ca8 | A: 0.2.0 | B: 8a1b900 | B: 0.2.0 |
|---|---|---|---|---|
| CPU for a read, ms | 1.08 / 1.11 / 1.14 | 1.27 / 1.14 / 1.22 | 1.18 / 1.27 / 1.27 | 1.23 / 1.27 / 1.21 |
| CPU for a write, ms | 4.5 / 4.2 / 4.5 | 5.0 / 5.0 / 5.5 | 6.0 / 6.1 / 6.4 | 5.1 / 4.9 / 4.9 |
| The idle job, s | 12.6 / 13.7 / 10.0 | 9.7 / 9.8 / 11.2 | 11.2 / 15.5 / 13.7 | 18.0 / 13.9 / 18.1 |
| Its CPU for each logical GB, s | 6.0 / 6.0 / 5.6 | 5.8 / 6.0 / 6.1 | 6.4 / 6.2 / 6.8 | 6.8 / 6.4 / 6.1 |
| Copying the same files with `dd`, s | 12.9 / 15.8 / 16.1 | 15.9 / 15.3 / 15.9 | 14.9 / 17.9 / 20.0 | 14.3 / 17.6 / 14.4 |

A read costs 10% more CPU than in 8b37ca8 and a write 12% more, so **the goal of 30% less is missed. So is a job's goal of 3 CPU-seconds a GB.**
The median idle job was shorter than 8b37ca8's and longer than the baseline's, but the ranges overlap in both cases.

`bench/everyday` ends with a job on 9 GB of copies, beside 1,100 reads and 295 writes a second. The nodes and the load share all 32 cores. The load stops 17 s into the job, so on machine B the jobs ended without clients.

| | A: 8b37ca8 | A: 0.2.0 | B: 8a1b900 | B: 0.2.0 |
|---|---|---|---|---|
| The job, s | 15.0 / 16.6 / 15.2 | 16.6 / 16.1 / 16.2 | 20.4 | 20.8 / 22.6 / 25.9 |
| Read p99 in the worst 10 s, ms | 10 / 10 / 9 | 11 / 11 / 9 | 58 | 45 / 48 / 49 |
| Write p99 in the worst 10 s, ms | 15 / 19 / 15 | 20 / 17 / 14 | 117 | 55 / 74 / 72 |

**The goal of 30 ms in every ten seconds is met on machine A and missed on B.** The cause of the difference is not known. The baseline's other two runs were stopped at a time limit.

### Overload

`bench/overload` runs three storage nodes on four cores. One tenant sends two or five times their peak rate, while a quiet tenant carries on and runs a job.

| Built without LTO | Twice the peak | Five times |
|---|---|---|
| Share of the peak's reads still served | 86 / 92 / 89% | 52 / 55 / 38% |
| p99 until a read is refused | 786 / 242 / 246 ms | 109 / 111 / 143 ms |
| The quiet tenant's read p99 | 129 / 98 / 84 ms | 152 / 205 / 254 ms |
| Its write p99 | 217 / 143 / 147 ms | 270 / 344 / 524 ms |
| Its job | 3 / 3 / 7 s | 3 / 3 / 4 s |

Every error was `SlowDown`, and the quiet tenant got none. No request failed from 2 s after the load dropped.
**The goal of serving 80% is met only at twice the peak. The goal of 100 ms for the quiet tenant is missed in every run.** A tenant that sends without waiting for answers is not curbed, so give it rates.

By the medians of [alternate runs](bugs/drain-lets-a-flood-pile-up.md#overload), the peak is 7% lower than that of 8b37ca8, and the quiet tenant's write p99 is 1.3 to 1.6 times as long.

### Skewed traffic

`bench/skew steady cold` runs five storage nodes on 24 cores for 20 s, with objects of 1 KiB. The first two rows are of a build without LTO, and the last is from machine B.

| Load | p50, ms | p99, ms | Requests not sent |
|---|---|---|---|
| 30,000 reads a second, a tenth of them on one key | 4.1 / 4.4 / 4.9 | 319 / 111 / 43 | 0.2 / 0 / 0% |
| Beside them, 8,000 writes a second to ascending names | 13.3 / 12.8 / 15.4 | 328 / 121 / 72 | 0.2 / 0 / 0% |
| Those writes alone, starting at once on a new bucket | 5.5 / 6.1 / 5.2 | 16 / 213 / 23 | None |

The servers failed no request. The load tool skips a request, and reports `TooManyUnderWay`, while one of its threads has 2,048 unanswered.
**The goal of p99 under 50 ms is missed in four of these six runs.** In [alternate runs](bugs/drain-lets-a-flood-pile-up.md#skewed-traffic) of the first two rows, 8b37ca8 missed it each time, and had requests skipped twice.

### Many tenants

`bench/tenants revoke small_job all` runs 150 storage nodes and 3,000 tenants on all 32 cores. This is one run, built without link-time optimisation (LTO), on a host that was short of cores.

| | Time | Goal |
|---|---|---|
| `key revoke`, 20 times | Median 197 ms, worst 476 ms | 250 ms: **met by the median, missed by the worst** |
| An almost empty tenant's job, 20 times | Median 335 ms, worst 416 ms | 5 s: **met** |
| `reprotect --all` | 62 s | |

### Many chunks

`bench/full-store /dev/shm` fills one store, without the rest of a node, with 60 million copies in 120,000 files. In one run on a busy machine, it took 363 MiB at 6 million copies and 3.1 GiB at 60 million.
It peaked at 3.5 GiB with a sweep and 26 million drops. A start took 8 s. The last copies cost no more CPU to write than the first.

### Evidence

`NODES=5 OBJECTS=1000000 RANGE_BYTES=20000000 bench/exposure` lists a million objects in 24 ranges. This is one run without LTO, with 20 cores for the nodes and 12 for the command.
A dry run took 0.3 s, the job 6.4 s, `exposure --json` 1.5 s, `evidence export` 1.8 s and `evidence verify` 0.4 s.

At that rate, a list of 300 million versions takes about eight minutes. No client had read these objects. The command first goes through the reads in the audit and the access log, so a busy tenant's list takes longer.

### Other operations

`bench/operations 60000` runs three storage nodes, each with the whole catalog and a copy of 60,000 objects of 64 bytes. This is one run without LTO.

| Operation | Time or rate |
|---|---|
| Starting a new cluster | 0.8 s |
| `status`, `node list`, `tenant list`, `tenant create`, `key list`, `key rotate`, `audit verify` | 48 to 61 ms |
| `reprotect --dry-run` | 0.13 s |
| `reprotect`, just after the writes and deletes below | 6.2 s |
| `inspect` | 0.03 s |
| A node's clean stop | 0.06 s |
| Its start, until it has settled: after a clean stop, and after a kill | 3.2 s, 4.0 s |
| Refilling an emptied node | 11.7 s |
| A listing page of 1,000 keys, and of 1,000 versions (p50) | 8.4 ms, 10.0 ms |
| Placing, reading and lifting legal holds, 16 at once | 5,310, 17,006 and 2,541 a second |
| Bulk delete of 1,000 keys (p50) | 48 to 63 ms |
| 256 MiB in one PUT | 325 MB/s |
| 256 MiB in parts of 8 MiB | 557 MB/s |
| 256 MiB in one GET | 794 to 864 MB/s |

### Not measured for 0.2.0 or 0.3.0

| Command | What it measures | Goal |
|---|---|---|
| `bench/count 6000000` | A whole node's memory, with 6 million copies and full caches | 1 GiB, which the nodes of [a large cluster](#300-million-chunks) exceeded. So sizing allows 2 |
| `bench/tenants beside_sweep` | A small job while all nodes sweep for a large one | 5 s |
| `bench/growth` | Going from 5 storage nodes to 20 and back to 10, under load and jobs | No error |
| `bench/spread` | The fullest node's copies after growing from 3 nodes to 60 | At most a tenth over the mean |

## Hard disks

A node measures each slow disk's seeks, and gives a hard disk transfers of up to 4 MiB, one at a time. That needs no setting, and `background_seek_seconds` shows what it found.
Allow 20 MB/s of a job for each hard disk that has clients, so three disks a node for the six hours above. Put the catalog on flash.

These are single runs on a busy machine, against a model with 8 ms seeks and 150 MB/s. No real hard disk has been measured. A plain copy on the model reached 38 to 51 MB/s.
Each time is the slowest request of a usual second, which is the nearest to a p99 that so few requests give.

| Model | Reads and writes a second for each disk | The job, MB/s | Read and write with no job, ms | During the job |
|---|---|---|---|---|
| One seek for each sync; catalog on flash | None | 43 | | |
| | 3 and 1 | 40 | 19, 17 | 36, 34 |
| | 10 and 3 | 32 | 26, 22 | 49, 50 |
| One seek for each sync; catalog on the same disk | None | 25 | | |
| | 10 and 3 | 21 | 43, 55 | 86, 135 |
| ext4 and its journal; catalog on flash | None | 40 | | |
| | 10 and 3 | 21 | 35, 61 | 94, 385 |
| | 25 and 7 | 20 | 45, 109 | 82, 467 |

So on a real file system, expect a p99 of 0.1 s for reads and 0.5 s for writes during a job.

## Several disks

`bench/disks` times an idle job on three nodes with 2.1 GB of copies each. Every disk is a device of its own, limited to 40 MB/s each way.
The build had no link-time optimisation, and the machine was busy.

| Three runs, by turns | One disk | Eight disks |
|---|---|---|
| From revoke to certificate | 55.9 / 55.6 / 55.7 s | 8.0 / 7.9 / 8.5 s |
| MB/s a node | 38 / 39 / 38 | 268 / 271 / 253 |
| CPU-seconds of all nodes for a GB of copies | 1.8 / 1.8 / 1.9 | 1.5 / 1.6 / 1.6 |
| A node's peak memory | 148 / 154 / 146 MiB | 317 / 323 / 327 MiB |

A fourth run with eight disks took 8.8 s. So they are 6.3 to 7.0 times as fast as one.
