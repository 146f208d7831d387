# What the fixes of format 7 cost

**Question.** The last round's fixes cost 9% of a request's CPU. Do these, with the boxed futures and without the sweep's allowance, cost anything?

`DURATION=5s bench/everyday` ran on one machine of 32 cores, with f5124ea0 and a73ec284 in turns. Both were built without link-time optimisation. Slashes separate runs, and no answer was wrong.

| | 0.3.0 | With the fixes |
|---|---|---|
| CPU for a request at a fixed rate, µs | 1,505 / 1,548 / 1,576 | 1,577 / 1,471 / 1,599 |
| Peak GETs of 4 KiB, thousands a second | 27.2 / 23.0 / 24.6 | 24.8 / 27.9 / 24.1 |
| Peak PUTs of 4 KiB, thousands a second | 8.1 / 5.9 / 6.3 | 6.5 / 6.9 / 6.0 |
| A job on 9 GB of copies, s | 23.1 / 23.0 / 28.4 | 22.7 / 27.6 / 23.4 |
| Worst read p99 during it, ms | 65 / 17 / 39 | 70 / errors / 84 |
| Worst write p99 during it, ms | 90 / 80 / 143 | 96 / errors / 135 |

CPU, peak rates and the job's time are level. **In one run, clients waited 6 s before the job had begun, and 3,347 requests failed.** Six seconds is what a lost lease costs, and all nodes shared one disk, so a stall of that disk would explain it. No log was kept, so that is a guess.

Reads beside the job looked worse, which the allowance's loss could cause. So its part was timed by itself, on another machine: b179733b, which has it, and a build of a73ec284's code, both in the default release profile. They differ in a few other changes too.

| `bench/everyday job` | With the allowance | Without |
|---|---|---|
| The job, s | 20.0 / 24.9 / 18.9 / 19.0 | 23.2 / 16.7 / 17.7 / 17.2 |
| Worst read p99 during it, ms | 15 / 418 / 20 / 16 | 754 / 12 / 12 / 12 |
| Worst write p99 during it, ms | 135 / 934 / 31 / 32 | 1,835 / 19 / 23 / 20 |

There the allowance gained nothing. Each build had one run with a stall. The new build's again began before the job, with a p99 of 1.7 s. That makes two such runs of seven, against none of seven for the older builds, so the known issues list it as suspected.
