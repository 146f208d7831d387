# One scheduler for a node's background work

**Problem.** Twelve throttles paced the sweep, and a job still took write p99 from 13 to 76 ms on an idle machine. A disk serves requests in
turn, so a synced append waited several times behind up to four blocks of 4 MiB. With five nodes on one disk, a lock that allowed one
block at a time took write p99 from 47-70 ms to 28-40, at the same speed. On 150 machines the slowest node swept at a third of the median. And
a job at its deadline took the whole disk: up to 198 ms in the model.

**Chosen** (`crates/base/sched`). The first two points have since given way to [short transfers](short-transfers.md).

- **One transfer at a time,** under a mutex inside the block's job. So a block is still one job, and two others are with the ciphers meanwhile.
- **Blocks sized by time.** A transfer's time includes its wait behind other nodes, so nodes that share a disk shrink their blocks with no lock between them.
- **One rate, cut by harm.** Harm is the seconds' worth of requests that were slow. A second of it divides the rate by e^8, and the rate climbs by its peak in 40 s. So
  harm that the rate causes settles near 0.3%, and harm that it does not cause lowers it in proportion.
- **Lag is taken off disk waits.** When the host stops the machine, every wait for the disk looks long. The old pacer took that for a cap.
- **Lag cuts only down to a tenth of the cores.** On four-core machines p99 was 59 ms with no job and 60 with one, so backing off further bought nothing.
- **Least shares are the weights** of a fair queue. A deadline raises the sweep's, but never past half the peak.

| Option | Why not |
|---|---|
| A file lock between the nodes on a disk | A frozen node, or any local user, could stop the others' jobs |
| A least share of the disk's time | A capped disk is fast until it stops, so its time says nothing about the cap |
| Reading stolen time from `/proc/stat` | A late timer shows that and the wait for a core alike, and works on a paused clock |
| `SCHED_IDLE` for the ciphers | It was never measured alone, cost two changes of thread a block, and needed a saved-up floor. Threads at nice 10 remain |
| A read and a write at once | It would double the speed of a disk that serves the two apart, and double the queue on any other. No cheap test told them apart on a shared disk |

These were weighed by argument. So on a disk with separate queues for reading and writing, such as a slow full-duplex link, the sweep gets at most half of what it could.
The steady model below had two queues, and now has one of twice the speed.

## In the model

A cap of 150 MiB/s each way and 400 requests a second (`tests/capped_disk.rs`), on 40 seeds. Cells are the share of the spare capacity used, the seeds whose
worst 10-second p99 of disk waits reached 40 ms, and the worst.

| Version | A budget for each 100 ms | A token bucket |
|---|---|---|
| The old pacer, from [its entry](pacing.md) | 82%; 2; 43 ms | 82%; 2; 57 ms |
| Blocks of 25 ms at the rate, doubling in 0.4 s | 77%; 16; 60 ms | 82%; 18; 49 ms |
| Blocks of 8 ms, doubling in 0.7 s | 93%; 6; 44 ms | 88%; 1; 47 ms |
| That, and doubling again 2 s after any first stall | 93%; 15; 48 ms | 88%; 17; 57 ms |
| The same, but only after a short one | 93%; 15; 48 ms | 88%; 1; 47 ms |
| That, for a job past its deadline | The same | The same |
| **After the run on real machines,** past the deadline | 93%; 19; 49 ms | 88%; 0; 37 ms |

The steady queue gave 92% and 8 ms. Where I looked, in the third row, every window over 40 ms was the first, and the model starts with its budget empty. The early doubling costs the budget
model something. It was kept because one chance stall in a job's first seconds otherwise kept a node near 100 MB/s for half a minute, and the slowest node sets the job's time.

**Wrong guesses.** I first slowed the climb after every cut, however small. Under chance stalls that began early, a disk of 900 MB/s then averaged 57. And I
blamed the bucket's repeated stalls on the rate, when three large blocks were emptying it again as soon as it had refilled.

## On real machines

Sixty aged nodes of four cores, 10.7 GB each, with the third row's pacer (c9f57b1), one run. The hosts took up to 1.4 cores from a machine. p99 was 90 and 98 ms before
the job, and 100 and 110 during it. Over the job the median node swept at 548 MB/s, and the slowest at 210.

From the job's 2nd second to its 12th, 50 nodes ran at 550 MB/s or more, and six more at 458 or more. Disks were busy with the sweep for about 60% of the time, and a
sweep of 600 MB/s took 0.66 cores. One node, which lost 1.3 cores, ran at 335. **Three ran at 41, 59 and 77,** with next to no harm by their disks in that time.

Those three had come into the job with allowances of 35 to 71 MB/s. Stalls had cut them while only compaction ran, whose bursts are too short to climb back, and
the climb was then by a fortieth of a peak that had never been measured. Two changes followed, and **neither has run on real machines:**

- An allowance that is mostly unused goes back to the first rate.
- After a stall the rate doubles again in 2 s. It waits 11 s only once the signs of a cap add up, and a stall below the first rate is a weak sign.

## The cost of an idle job

The floor is 1.2 CPU-s a logical GB ([the rewriter](segment-rewriter.md)). Six nodes and 1.6 GB, built without LTO, on a machine with a load average of 90: 5.2 and 4.7, with the profiler attached.
In the first profile the passes over the data were 44%, the kernel on the sweep's threads 17%, and all other threads 30%. The nine processes used 0.1 cores with no job, which is about 8% of the whole.
So on that machine the passes alone cost over 2 CPU-s, and **the target of 3 was not reached or shown.**
