# Tenants take turns by cost

How a window is entered, timed and sized has since changed: see [windows as shares](windows-as-shares.md).

**Problem.** The gate counted a request once, whatever it cost, and a download took no turn after its first chunk. So 100 large downloads at each of three gateways took a quiet tenant's median read from 4 to 1,802 ms, and listings did much the same.
[Curbs](noisy-tenants.md) saw only crowds of requests. They had six phases, and a flag from control.

## Options

| Option | Why not |
|---|---|
| A fair queue before a fixed window | One size is too small for a slow disk, and too large for two cores |
| Fair queues between nodes | A cached chunk makes no call. Its cost is in sending it |
| A window that follows the probes' waits | They show no queue at a disk, and take a second to show any |
| Holding a turn until the client has taken the chunk | A slow client would hold up its tenant's quick ones |
| A small window from the first request on | Every burst of an ordinary client would take several round trips |
| **A window that follows the tenant's own timings** | Chosen |

Only the last was built.

## How it works

`admission/window.rs` is one core for all kinds of work. A tenant has one window for its requests, and one for its costly steps: chunks from 256 KiB, pages of 128 names or more, and the keys of a batch. A chunk costs one for each 128 KiB, and a page one for each 64 names.

A window is open until its tenant has a backlog beside another tenant. The tenant then gets one turn at a time for up to 100 ms, which shows what a turn takes with no queue. From there Little's law sizes the window so that turns take one and a half times that. Every eight seconds, by the wall clock, all gateways time again.

A step's turn ends only after its task has yielded. That makes it wait behind the sending of earlier chunks, which is all that a cached chunk costs.

The idea of draining a queue to time a tenant is the curbs' own. Gone are the test of whether clients wait, its excuses and postponements, and control's part.

## What failed, in the model

The curbs' model tests were kept with their limits, but for the one about control's flag.

| Try | Result |
|---|---|
| Open a window once it exceeds the demand | It narrowed again at once. A slow tenant kept 379 of 1,337 requests a second |
| Time again whenever the backlog grows, or sooner for quick turns | A gateway then timed amid the others' queues. The unqueued time crept from 9 to 100 ms, and the quiet p99 was 77 to 201 ms |
| Await eight timed turns | With turns of 130 ms the timing took 0.6 s, and a steady load was refused |
| No floor under the window | Behind a load balancer, clients piled up at the strictest gateway and were refused. A window now holds no request for over a second |
| A further turn for each 16 of growth | Refusals in two tests. It is one for each 8 |
| Take the rate from the first turn that ends | Behind a deep queue it was twenty times too high. The drain's length now corrects it |

In the model, beside 300 clients that take chunks, pages or keys, a quiet tenant's p99 stays within three times its own, and they keep over 90% of the cluster's rate. Chunks that take 30 to 400 ms by themselves keep over 75% of theirs.

## On real processes

Three nodes share two cores, and a quiet tenant sends 50 small requests a second. The builds were unoptimised, on a machine whose load average was 40 to 180, so only large ratios mean anything. Each figure is one run: the quiet tenant's reads in a usual second, in ms. None of its requests failed.

| Beside, at each gateway | Build | Median: alone, beside | p99: alone, beside |
|---|---|---|---|
| 100 downloads of 64 MiB | Curbs | 13, **1,409** | 55, 2,556 |
| | Two earlier forms of the window | 8, 31 and 14, 113 | 19, 78 and 53, 336 |
| | With the correction for deep queues | 19, 42 | 78, 92 |
| | With a bound on bursts too | 9, **46** | 31, 102 |
| 32 listings of 1,000 names | Curbs | 16, **1,212** | 53, 2,884 |
| | Before that correction | 25, 100 | 93, 410 |
| | With it and the bound | 9, **80** | 28, 233 |
| 24 uploads of 8 MiB | Curbs | 18, **1,376** | 80, 3,015 |
| | Before that correction | 35, 1,409 | 108, 1,999 |
| | With it | 66, 786 | 242, 1,933 |
| | The same, at a raised priority | 17, 279 | 75, 934 |
| | With the bound too, at the usual priority | 9, **164** | 31, 754 |

**The goal of three times the quiet p99 is nearly met for downloads (1.2 and 3.3 times), and missed for listings (8) and uploads (24).** Unoptimised, one chunk's write is a long stretch of a core, and three gateways keep three at work. That may explain the uploads, but was not shown. Only the downloads were run again with an optimised build.

With 512 small PUTs on twelve nodes and four cores, the machine was too busy to tell the two apart. The quiet median was 401 ms with curbs, and 418 and 270 with an earlier form of the window. In the first of those, ten of the quiet tenant's requests were refused. Since then a tenant with nothing queued waits the full 2 s while another's window is narrow. A last run, at a raised priority, had a median of 242 ms, a p99 of 1,343 and no refusal. At 588 PUTs a second the backlog itself is nearly a second long, so the floor under the window probably set its size.

## In release builds

Each build took turns with f5124ea0, which has curbs. None had link-time optimisation. Each cluster had its cores to itself, while other benchmarks used the rest of the machine. No request of the quiet tenant failed, and times are in ms.

| The quiet tenant, beside the downloads | 0.3.0 | f3ca9c4c |
|---|---|---|
| Median read, alone | 2.4 / 2.3 / 2.2 | 2.1 / 2.4 / 2.6 |
| Beside them | 606 / 639 / 639 | 21.5 / 22.5 / 22.0 |
| A usual second's read p99, alone | 3 / 3 / 3 | 3 / 3 / 4 |
| Beside them | 983 / 1,081 / 999 | 50 / 52 / 56 |
| Its write p99 beside them | 1,868 / 1,540 / 1,835 | 72 / 72 / 82 |

That is a gain of 28 times at the median. **The goal of three times the quiet p99 is missed, at about 16.** A lesser one, ten times the median, was met in two runs of three. Three gateways each keep a chunk at work on two cores, which probably sets that floor.

| Beside 512 small PUTs | 0.3.0 | f3ca9c4c | 0.3.0 again | e252016a, which holds back surges |
|---|---|---|---|---|
| The quiet p99 | 47 / 184 / 52 | 209 / 246 / 287 | 39 / 213 / 42 | 111 / 58 / 94 |
| Its median read | 13 / 61 / 14 | 57 / 60 / 68 | 13 / 55 / 14 | 25 / 15 / 20 |
| The flood's PUTs a second | 1,601 / 2,647 / 1,500 | 2,933 / 2,929 / 2,553 | 1,545 / 2,259 / 1,599 | 1,272 / 1,898 / 1,785 |

**Here turns were a step back, and the goal of 50 ms is missed in every run.** In f3ca9c4c the flood's rate suggests that nothing held it back. It had about 43 requests at each gateway, which is less than a usual second's work, and so no backlog. The rule for surges won back most of that. Curbs met the goal in three runs of six, and seem to have missed the flood in two.

## Limits

- A gateway holds a tenant back only if another has used that gateway in the last ten seconds.
- A tenant's usual load is not held back. A backlog begins at a cost of 24, plus a usual second's, up to 256.
- Until its first slow turn has ended, a burst of steps may have four backlogs at work, which is eleven chunks for a new tenant. With no such bound, 216 MiB of uploads had to drain first.
- Each gateway keeps one turn at work, so many gateways on few cores still form a queue.
