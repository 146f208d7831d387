# Writes to hot keys beside a job

**Problem.** Under bursts of overwrites and deletes on a few keys, during jobs, write p99 was 73, 284 and 130 ms in 0.3.0, against 23 and 48 in 0.2.0 (b3f03b15). The host was short of cores for some of those runs.

**Answer so far.** Such writes do cost more, mostly in syncs, but no threefold tail showed. The machine had a load average of over 100, which could hide one of 50 ms. On [a quiet machine](#on-a-quiet-machine), p99 beside jobs was 18 to 27 ms.

## The load

`bench/hot-keys` sends 32 requests at once to four keys, every 50 ms, and each third is a delete. It does so without versioning, with delete markers, and deleting the oldest and the newest versions. It then checks the listing. It runs alone, and beside jobs that follow each other.

Both builds ran at once, with five storage nodes each, and 6,400 requests a run. "Later" is ba972fe2 with [calm leaders](calm-leaders.md).

| For each request: 0.2.0, later | Alone, two runs | Beside jobs, three runs |
|---|---|---|
| Syncs | 1.39 to 1.41, **1.59 to 1.64** | 1.55 to 1.56, **1.70 to 1.77** |
| Sends | 6.6 to 6.8, 7.2 to 7.5 | 7.2 to 7.7, 7.8 to 8.1 |
| `statfs` | 0.62 to 0.67, **1.18 to 1.23** | 0.67 to 0.69, **1.26 to 1.32** |
| Switches of thread | 15.5 to 16.7, 17.3 to 17.7 | 28 to 29, 28 to 32 |
| p50 of each step, ms | 18 to 25, 19 to 28 | 25 to 39, 27 to 48 |
| p99 of each step, ms | 42 to 143, 44 to 152 | 62 to 143, 59 to 287 |

The later build took 18 to 40% more CPU. But 0.2.0's profile has one codegen unit, and the later one's has sixteen. Plain small PUTs and GETs, which served as a control, took 16 and 22% more. So about a tenth is this load's own.

## The causes

| Suspect | Finding |
|---|---|
| Every voter gets each entry at once (5ef42030). In 0.2.0, two of four followers rested while commits were prompt | **The likely cause** of 10 to 16% more syncs and 8% more sends. It was not taken out to prove that. Plain PUTs at peak made no more syncs, perhaps because their commits are never prompt. On one machine all five voters and their sweeps share a disk, and a quiet machine would let the old followers rest more. It stays, since a rebuild may have only one follower's log |
| Each append also counts the free inodes (621cf0c7) | The doubled `statfs`. [Credit](cheaper-requests.md) took it to 0.15 alone, and 0.20 to 0.25 beside jobs |
| A delete hands its date to an older version, which may lie behind 64 deleted rows | 0.8% of the profile's samples |
| All of applying a command | 4.3% of the samples, then 5.6% |
| The job itself | It adds as many syncs and switches to either build |

With [the cheaper appends](cheaper-requests.md), two more runs beside jobs had p99 of 48 to 164 ms, against 43 to 117 for 0.2.0, and still 13% more syncs.

## On a quiet machine

f5124ea0 and e252016a took turns, with 16 codegen units each and 3,200 requests a step. Another benchmark ran on other cores. The p99 is that of the worst of the four steps, and every listing was right.

| | 0.3.0 | e252016a |
|---|---|---|
| p99 alone, ms | 13 / 15 / 12 | 26 / 13 / 13 |
| p99 beside jobs, ms | 18 / 25 / 19 | 27 / 21 / 20 |
| The slowest request beside jobs, ms | 46 / 65 / 70 | 109 / 39 / 68 |
| CPU for a request alone, µs | 1,822 / 1,985 / 1,743 | 2,158 / 1,726 / 1,883 |
| Beside jobs, with theirs | 4,387 / 4,455 / 3,980 | 4,781 / 4,061 / 4,263 |

The two are level, within the spread of their runs. Neither came near the 73 to 284 ms that raised the question, and both are as low as 0.2.0's 23 and 48. This load is not the one that gave those figures, and 0.2.0 was not run here.
