# Urgent jobs go first

## The problem

Jobs waited for a node's places in the order of their arrival. A tenant of 90 KB took 1.6 s alone, and 50 s just after an order for 400 others.

## The design

Each job has a rank: its own deadline, if `--deadline` gave one, and the id of its order. Both are in the view, so they outlast restarts, and a restore takes them from the storage nodes' memory. Before format 7, the jobs that share a deadline count as one order, and `--deadline` is refused.

One queue with no clock, `Lane`, replaces the semaphores. The earliest deadline goes first, and other orders take equal turns. Every eighth turn goes round those that are not first.

| Where a job waits | What it does there |
|---|---|
| For a run, which holds keys in memory | An urgent job gets further places at once, up to three times the usual number in all |
| For each block, before the scheduler | While an urgent job has a block under way, others get only their eighth |
| For each batch of a survey | An urgent job gets the next free place |
| Key calls | No change. They are made within runs, whose number is bounded |
| Walks | No change. One walk serves all jobs that wait, so a job waits for two at most |

A worker asks for its next place before it gives up its last. Otherwise the place goes to another job each time.

An urgent job's least rate aims at half of its own time, not half of `job_deadline`. A job that yields to an urgent one is reported as queued, so its node is not called stalled.

Strict order by deadline was not built, as a long urgent job would starve all others. Nor was ordering all jobs by their default deadlines, which is the order of arrival again.

## Figures

Three nodes, with reads of 100 ms. The builds were unoptimised, on a machine of 32 cores that other work kept at a load of 40 to 100. Each figure is one run.

| A tenant of 90 KB | Alone, s | Beside 400, s | The 400, s |
|---|---|---|---|
| 0.3.0 | 1.6 | 50.1 | 50.3 |
| First design, just after the mass order | 1.7, 1.8 | 4.3, 4.4 | 51.1, 51.7 |
| The same, later in the mass job | 1.6 to 1.9 | 3.9, 2.7, 2.3 | |
| The same, with `--deadline` | | 2.3, 2.4, 2.6 | |
| Final design, just after the mass order | 1.8, 1.4 | 4.5, 4.4 | 50.9, 51.0 |

On 30 nodes whose disks gave 4 MB/s, a tiny job took 0.2 s alone and 7 s beside a mass job, which misses the aim by far. [Those runs](deputies.md#on-disks-of-limited-speed) were of a release build.

## What failed

In the first design, an urgent job only got the next free place, everywhere. That gained a larger job nothing. A tenant of 79 MB a node took 31 and 36 s alone. Beside three jobs of 105 MB it took 135 s, and 134 s with a deadline. The likely cause is that a run has up to 768 copies, so each of the three held a place for its whole sweep.

With overtaking for runs and holding back for blocks, it took 60 s. The two were not measured apart.

## What is left

[A later change](jobs-go-first.md) took up all but the third of these.

- That is still nearly twice the time alone. Probably the others take all four places whenever the urgent job has no block under way.
- The aim for a tiny job is three times its time alone. Just after the mass order it took 2.4 to 3.1 times, so one run of four missed that.
- A large job without a deadline still waits for the end of another's run.
- The time left in `status` uses the node's rate for all jobs, so it is too short for a job that shares the disk.
