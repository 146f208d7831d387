# Deputies: a job waits only for its own tenant's data

## The problem

A key was destroyed only once every member had walked its disk, and a dead node stayed a member until its last group had moved. Groups mix all tenants. So:

- A tenant of 90 KB got its certificate when 1.02 times a dead node's data had been copied. For 8 TB that is one to three hours.
- After a lost zone, with disks over 63% full, the groups never fitted, and no job ever ended.
- Relief moved whole groups too. A disk that was five times slower made a job 4.8 times as long where the tenant had a sixth of the data.

## What has to be true

The dead disk's copies under the key become worthless at the destruction. So each must have been made again, on a node that will keep it, and the disk must never again pass for having it. Summaries hash only ids and digests, and would not show the difference.

## The options

These were compared by reading, and only the last was built.

| Option | Why not, or why |
|---|---|
| Today's survey, and excuse the disk | The smallest change, and rule 10 still holds for copies. But the destruction itself takes each chunk's third copy, and 4+2 cannot pass at all, since it needs all six seats |
| Count the target of a move, which fetches the tenant first | An aborted move drops those copies. No move starts where the group does not fit. A third of the groups may move at once, and each is closed meanwhile |
| Seat an unfilled member at once | The group stays open. But the dead node stops being a witness of every tenant's writes, when it may be back in a minute, and the new member fills its disk with the whole group |
| **A deputy for the seat** | One more list in a group. It closes nothing, needs space only for the share, and is the target of the later move, so nothing is copied twice |

## The mechanism

- **A deputy** keeps one seat's copies, or shards, for the tenants that have jobs. It is no witness and takes no client's write. Its term ends when a move fills the seat, when the member has its copies again, or when the deputy is lost. An aborted move does not end it.
- **Shares go first.** A deputy measures each share, and fetches the urgent and the small ones first. Meanwhile its fetches of whole groups go at one a second. It fetches no part of a share that does not fit.
- **The survey is the proof.** A deputy's report only tells the planner when to begin it. The survey names the excused disks, and in their groups it needs every seat, with the deputy in the disk's place.
- **An excuse belongs to one survey.** The disk must be leaving and without a lease, and each of its groups must keep a majority of other witnesses. The proof is void once that ends, or once one of its deputies is released.
- **At the destruction** the disk's start is closed, and its seats become unfilled. So it must start again, which removes the segments, and then refill, which fetches only what it lacks. It keeps its incarnation and its groups. A walk then earns the certificate an addendum.
- **Where the share fits nowhere,** the job says so. For an abandoned disk it then goes on with the code's `safe` copies, and the certificate says that. An abandoned disk whose share fits still gets all of it copied.
- **Relief** uses the same deputies. The slow node drops a revoked copy once its deputy and `safe` other witnesses list it, walks its own disk, and fetches the chunks again by comparing. A running node that is being evicted does the same. Whole groups no longer move for relief.

## Races that shaped it

- A former member may be dropping a group just as it is appointed. A survey could count a copy that is about to go. So the drop reads the view under the index's lock.
- Two members with deputies could each drop on the other's word. So a member with a deputy vouches for nobody, and a release raises the epoch.
- One batch of renewals can bring a disk back and complete a proof. So the destruction checks the excuses itself.
- A late report of a refill could make the disk a witness again. So the destruction raises the epoch of its moving groups too. A running fill then has to report its progress under the new epoch, or control would take it for stalled.
- A disk that is only cut off follows the view with no lease. It saw its seats unfilled, found its summaries equal to its peers', and reported them filled. The model found that after the change was made. Control now refuses a fill from that start.

## What was measured

All with unoptimised builds, nine nodes and a busy machine, one run each. Reads of segments were delayed.

| Case | Before | After |
|---|---|---|
| A dead node of 443 MB, evicted at once: the part copied at the certificate | 1.02, for 100 MB | 0.08 |
| A lost zone at 69% full | The job never ended | It ended 1 s after `evict_after`, with 36 of 90 groups short and no write refused |
| Reads of 400 ms on one disk and 60 ms on the others, a third of the data the tenant's | Not run | 28 s, of which relief waits 15. 55 MB were sent, for a share of 54 |

## On disks of limited speed

`MB_PER_S=4 MB_PER_NODE=80 bench/jobs` ran on 30 nodes, where other tenants held nine tenths. f5124ea0 and 862effc9 took turns, as release builds without link-time optimisation. Two clusters of one build ran at once, on 16 cores each: `plain dead`, and `slow`, with `tiny` before it in the newer build.

| Seconds | 0.3.0 | With deputies | Target |
|---|---|---|---|
| The fullest disk's share, at its limit | 22.8 / 21.8 / 21.8 | 22.3 / 22.3 / 21.8 | |
| No fault | 27.2 / 25.7 / 25.7 | 26.2 / 26.3 / 26.0 | 1.15 times that: **missed,** at 1.18 to 1.20 |
| One node dead, and evicted at once | 46.6 / 44.3 / 89.8 | 46.4 / 44.4 / 50.0 | 1.5 times no fault: **missed,** at 1.7 to 1.9 |
| One disk five times slower | 99.8 / 90.4 / 80.0 | 41.1 / 29.6 / 29.6 | Twice: met, at 1.1 to 1.6 |
| A tiny job alone | Not run | 0.1 / 0.2 / 0.2 | |
| Beside a mass job | Not run | 6.8 / 7.0 / 7.5 | Three times alone: **missed** |
| The same, with a deadline | Not run | 4.7 / 5.4 / 4.6 | |

The third run of 0.3.0 was short of cores, and its time ran out before it had read back the cluster with the dead node. All others read every object back.

**The script's plain copy was wrong.** It read and wrote in turn, while each has a limit of its own. So it took 41 to 43 s, and the job seemed to beat it. The first row is therefore bytes over the limit. The mended copy took 5.0 s for 20 MB, in one run on three nodes. The job there took 7.1 s, so about 2 s of a job do not depend on its size.

**Deputies gained nothing beside a dead node here.** The likely cause comes from reading, and was not traced. The scheduler gives a rebuild and a sweep equal shares, and once the deputies have the tenant's share, the rebuild of other tenants goes on at full pace. That is 800 MB over about 15 partners, or 13 s of each one's disk if spread evenly, and the sweep ends that much later. So the job still pays for other tenants' data, though it does not wait for it. The next thing to try is to let that rebuild yield to a sweep. It would leave other tenants on two copies for longer.

**The tiny job** probably waits at the disk, behind blocks of the mass job that were let through already. A megabyte takes a quarter of a second there, and a job has several steps that each read or sync. That was not traced either.

Both guesses were right, and [a later change](jobs-go-first.md) mended them.

### At 150 nodes of 8 TB

This is arithmetic, not a measurement. It applies the median ratios to a share of 800 GB. A node has about 15 partners in a cluster of any size, so more nodes would not thin the rebuild out.

| Minutes, if a node reads and writes | 500 MB/s | 1 GB/s |
|---|---|---|
| A plain copy | 27 | 13 |
| No fault, at 1.18 times that | 31 | 16 |
| A dead node, at 1.77 times no fault | 56 | 28 |
| A slow disk, at 1.14 times, or 1.57 in the worst run | 36 or 49 | 18 or 25 |

The aim is a certificate at most 20 minutes later with a dead node. That needs about 610 MB/s a node. A tiny job's wait should follow the time of a block, not the size of a node.

## What failed

- **The first order of fetches.** A share queued behind 48 fetches of whole groups that had already been let through. They now queue in a line of their own.
- **Holding the rebuild back until a small job has ended.** The job took 7 s with it and without, against 3 s with no dead node. Its sweep waited behind reads that were already at the disk. It was taken out.
- **A dead node of 100 MB shows nothing.** Now that rebuilds read in file order, a fifth to two fifths of it is copied while `node evict` waits out the lease, before any job exists. The part copied at the certificate was 0.59 to 0.94.
- **Chance alone in control's model.** In 2,000 runs it noticed neither a survey that is content with two copies nor a start that keeps destroyed copies. A quarter of the runs now begin with a node that dies in a job, and it notices each within 200.
- **A fixed rate for judging relief.** With tiny objects the model gave 22 of 150 nodes deputies, as each helper fell behind in turn. The rate now follows the median node's sweep.

## Limits

- A write that was open during the survey, or came later, has the copies that any write has beside a dead node.
- Two dead members of a group of copies leave no majority, so the job waits for one whole move of that group.
- Of two slow members of one group, only the slower is relieved.
- A 4+2 group gets no relief, since its chunks are safe only on all six seats.
- A disk that returns after a destruction is no witness until it has refilled. If a second member is down meanwhile, that group takes no writes.
- A rebuild of several nodes that cannot end now leaves a tenth of each disk free, not a twentieth. Otherwise a share would have about a sixtieth. In one run each, the lost zone's rebuild sent 1.85 times its data before that, and 1.09 after.
