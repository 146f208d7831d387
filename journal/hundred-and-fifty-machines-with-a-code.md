# Copies, a code and a dead node on 150 machines

**Questions.** Each needs 150 disks and hosts of their own.

1. How long is an aged cluster's first job, with copies and with 3+3, and what is clients' p99 beside the floor's?
2. Does that hold with uniform keys?
3. How much longer is a job in which a node dies for good?

**Answers.** A first job projects to 42 minutes with copies, and to 33 with 3+3 from 256 KiB. It ends when a plain copy on the slowest machine would. A dead node added a twentieth to a tenth. p99 was 76 to 147 ms, which is 1.3 to 2.1 times the floor's. So 30 minutes and 50 ms are both missed.

## The runs

One set of 150 storage machines of four cores and five key machines of eight ran three aged clusters in turn, each with 630 GB in the large tenant, 3,000 tenants and the reference load. The hosts took a median of 0.2 cores, and up to 2.4. The build was 4a326ee9, with 16 codegen units and no link-time optimisation. The third cluster's was 74b602cb with another threshold.
Each row is one run, in the order of time. Pairs are reads, writes, in ms. No request to a running node failed, no answer was wrong, and 103,680 objects read back.

| | Rewritten, GB | Job, s | For 40 TB, minutes | p99 in it | In its worst 10 s | The floor's `get`, `put-direct` | Ratios |
|---|---|---|---|---|---|---|---|
| **Copies:** the first job | 1,888 | 40.1 | 42 | 98, 109 | 102, 117 | 72, 68 | 1.37, 1.61 |
| Uniform keys | 1,886 | 42.4 | 45 | 100, 113 | 119, 123 | 80, 72 | 1.26, 1.57 |
| A node killed, and evicted 4 s later | 1,931 | 42.0 | 44 | 117, 121 | 156, 147 | 82, 78 | 1.43, 1.55 |
| **3+3 from 64 KiB:** the first job | 1,336 | 34.9 | 37 | 125, 143 | 143, 168 | 76, 74 | 1.65, 1.94 |
| Uniform keys | 1,339 | 51.0 | 54 | 131, 147 | 143, 164 | 88, 80 | 1.49, 1.85 |
| The dead node | 1,356 | 38.8 | 41 | 125, 143 | 147, 168 | 76, 70 | 1.65, 2.06 |
| **3+3 from 256 KiB:** the first job | 1,543 | 31.2 | 33 | 76, 84 | 86, 96 | 53, 48 | 1.42, 1.74 |
| Uniform keys | 1,547 | 54.1 | 57 | 119, 131 | 123, 143 | 80, 80 | 1.49, 1.64 |

| Before the first job | p99 | Ratios | Cores a node | In the job |
|---|---|---|---|---|
| Copies | 86, 96 | 1.20, 1.38 | 0.97 | 1.24 |
| 3+3 from 64 KiB | 90, 98 | 1.22, 1.45 | 1.08 | 1.37 |
| 3+3 from 256 KiB | 68, 74 | 1.18, 1.44 | 1.00 | 1.33 |

| Seconds from the order | Half the machines | 90% | The last |
|---|---|---|---|
| Copies: the sweep | 22.4 | 27.4 | 37.4 |
| A plain copy of the same shares, with no load | 20.5 | 26.4 | 38.7 |
| 3+3 from 64 KiB: the sweep | 20.5 | 24.4 | 31.9 |
| A plain copy | 16.2 | 23.2 | 31.4 |

## What follows

- **The threshold is 256 KiB.** On [45 machines](forty-five-machines.md) with no job, 64 KiB had seemed free. Beside a job it raised the writes' ratio by 18 to 33%, and 256 KiB by 4 to 8%. The reference mix then takes 2.45 times its size, in place of 2.12. 128 KiB was not tried, and these are single runs.
- **The code did not reliably shorten a job.** Its first jobs were the quickest, and its jobs with uniform keys the slowest. The last machine decides, and in those with copies it swept at about 300 MB/s where the median had 590. The two slowest jobs' last machines were not looked at.
- **The limit for this set is 21 minutes with copies,** if each disk had work by its speed. Relief begins at four times the median, and the last machines needed under twice.
- **The dead node's share was small.** Other tenants had 1.5 GB a node, so its whole rebuild ended within the run. `bench/jobs` has the case in which they hold nine tenths.
- **p99 follows the worst gateways.** Two machines whose hosts took half their cores had medians of 70 ms. Without the worst 15, the first job with copies had 70, 76.
- The proof took 1.7 to 3.2 s, and no chunk fell back to copies.

The runs took 330 core-hours.
