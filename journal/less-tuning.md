# Which tuning earns its code

**Problem.** Four mechanisms had shown no gain [on machines](hundred-and-fifty-machines.md), or had never been timed. I deleted each in a commit of its own, and timed it.

| Mechanism | Outcome |
|---|---|
| Shedding in a persistent queue | **Kept.** Its loss showed in a model and on processes |
| The sweep's common rate and allowance | Deleted |
| Relief's cost model | Replaced by one rule, with two of the old guards |
| The marks `ahead` and `slower_by_percent` | Nothing computes or clears them. Their fields stay, and so does the replay of `SetAhead`, which changes the view |

## Method

Four release builds each added a deletion to the one before. They ran in turn, three times, on one machine of 32 cores. No answer was wrong.

- **Overload** is `SECONDS_EACH=5 bench/overload`, at five times each run's own peak. The peaks ranged from 2,010 to 3,748 reads a second.
- **A job** has six nodes and 30,000 objects, as in `bench/reference-load`. The load lasted 8 s, so it covers only the job's start.
- **Two cores** is `DURATION=6s bench/two-cores`.

Slashes separate runs. In the first run of the last three builds, the host kept the machine's cores waiting for 80 to 160 s in all, so those figures say little.

| | All kept | No shedding | No allowance either | Nor cost model or marks |
|---|---|---|---|---|
| Overload: reads served a second | 2,067 / 2,644 / 1,903 | 1,839 / 1,473 / 1,654 | 864 / 1,790 / 1,836 | 1,320 / 1,778 / 1,851 |
| A quiet tenant's read p99, ms | 176 / 111 / 119 | 184 / 168 / 180 | 328 / 205 / 172 | 176 / 184 / 172 |
| Its write p99 | 242 / 143 / 188 | 238 / 279 / 270 | 803 / 385 / 319 | 303 / 238 / 270 |
| A job, s | 15.7 / 22.4 / 22.6 | 31.4 / 24.3 / 23.2 | 31.3 / 20.9 / 22.4 | 30.8 / 21.5 / 22.9 |
| Read p99 beside it, ms | 125 / 19 / 13 | 78 / 24 / 18 | none / 94 / 18 | 242 / 20 / 14 |
| Write p99 | 209 / 28 / 17 | 111 / 24 / 24 | none / 160 / 30 | 385 / 27 / 21 |
| Two cores: a job, s | 7.7 / 7.6 / 7.7 | 10.3 / 7.6 / 7.2 | 8.1 / 7.7 / 7.7 | 7.3 / 7.1 / 7.7 |
| Read p99 beside it, ms | 147 / 129 / 74 | 623 / 135 / 106 | 111 / 74 / 86 | 197 / 54 / 129 |

In the run marked "none", the load tool fell behind, and gave up 570 requests.

## Shedding stays

Without it, the quiet tenant's p99 under overload was about half as high again in two runs of three, and fewer requests were served in all three.
The crowd's model agrees. `a_range_past_its_capacity_keeps_serving_and_refuses_the_rest_quickly` failed: the range answered under 2,000 requests a second, and refusals had a p99 of 3.2 s. It passes with shedding and the other deletions.
That combination, which is the one that was kept, was not timed on processes.

## The allowance goes

The last two columns lack it, and their medians are close to the second's. One run had a p99 of 94 ms without it, and one had 125 ms with it.

**This is weak evidence.** These nodes shared a disk and swept under 130 MB/s each, and the allowance began at 200. The stronger evidence is that of 150 machines, where the two quickest jobs had none.
In [the model](one-finish-line.md), it kept clients that are assumed to suffer from the sweep under 1% of slow requests. That protection is gone with its test, as is the rest at 24 MB/s of a node whose groups are leaving.

The lease's field stays on the wire, and is always empty, which a node of 0.3.0 takes as no limit. The metric is gone.

## Relief has one rule

Groups move off a node that needs four times as long as the median node. The search over goals and stretches is gone, with the cost to helpers and the choice of targets by their time to spare.

Twelve nodes on modelled disks, with 96 MB each and a light load:

| A job, s | Cost model | One rule |
|---|---|---|
| Disks of 80 MB/s, and one of 2 | 24 / 27 / 27 | 27 / 21 / 22 |
| Disks of 8 MB/s, and one of 2.7 | 40 / 38 / 36 | 39 / 49 / 34 |

**A barer rule failed** two of the model's tests, which are unchanged:

- Once the median node has ended, every other needs four times as long. A job made 57 moves, and took 31.0 s against 30.6 without any. So the sweep must still need twice as long as the moves would.
- With a fixed patience of 15 s, slow spells in a long job began 60 moves, where the test allows 9. So patience still grows with the size of a group.
