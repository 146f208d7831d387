# A request's cost is cold memory

**Problem.** A request costs far more CPU than its instructions explain, and no function has over a few percent of the profile.

**How I knew.** At the reference rates, s3s's parsing and signature check took 3% of a read of over 2 ms on a busy machine: about
70 us, for a few hundred bytes of text. Every step looked like that. A thread wakes, runs each function once, and sleeps, so
what counts is how much code and memory it touches.

**Method.** On a busy machine, runs of one build differed by half. So I ran three or four clusters of five storage nodes *at
once*, on the same twelve cores and under the same load, and compared their CPU for each request. Two copies of one build then
differ by up to 9%, mostly by under 4%. Figures compare only within a table, and say nothing of peak rates. Each row is one run of
4 s a load. Reads and writes are at the reference rates; GET and PUT are closed loop.

## The allocator

| CPU a request, us | Read | Write | GET 4 KiB | PUT 4 KiB | GET 128 KiB | PUT 128 KiB | Peak MiB a node |
|---|---|---|---|---|---|---|---|
| mimalloc 3 | 1,862 | 6,565 | 574 | 2,015 | 1,625 | 3,227 | 498 |
| glibc | 1,800 | 6,227 | 579 | 2,162 | 1,549 | 3,172 | 344 |
| gperftools' tcmalloc | 1,737 | 5,867 | 514 | 1,989 | 1,523 | 2,910 | 377 |
| jemalloc, huge pages | 1,727 | 6,022 | 529 | 1,929 | 1,454 | 3,011 | 481 |

| Again | Read | Write | GET 4 KiB | PUT 4 KiB | GET 128 KiB | PUT 128 KiB | Peak MiB a node |
|---|---|---|---|---|---|---|---|
| mimalloc 3 | 1,942 | 7,296 | 608 | 2,335 | 1,481 | 3,419 | 503 |
| jemalloc | 1,815 | 7,051 | 559 | 2,506 | 1,571 | 3,344 | 361 |
| jemalloc, huge pages | 1,742 | 6,796 | 549 | 2,183 | 1,360 | 3,130 | 478 |
| **The same, two arenas, 256 KiB thread caches** | 1,740 | 6,531 | 542 | 2,094 | 1,337 | 3,312 | 401 |

I chose the last, with four arenas so that a large machine's threads have more than two locks; one arena against four made no
clear difference on CPU. tcmalloc did as well, but is C++. The price is that a build needs `make`. My guess at the cause is that
jemalloc hands back the block freed last, which is still in the cache; mimalloc's `malloc` alone had 3.5% of the samples.

With mimalloc, no huge pages cost 3 to 12% more CPU and saved 35 MiB, and a purge delay of 30 s saved 0 to 5% and cost 35 MiB.

## The build

| Two runs each | Read | Write | GET 4 KiB | PUT 4 KiB | GET 128 KiB | PUT 128 KiB |
|---|---|---|---|---|---|---|
| Thin LTO | 1,590 / 1,648 | 5,383 / 5,357 | 491 / 492 | 1,934 / 1,830 | 901 / 897 | 3,028 / 2,822 |
| **Thin, one codegen unit** | 1,524 / 1,568 | 5,383 / 5,324 | 456 / 449 | 1,652 / 1,662 | 878 / 861 | 2,580 / 2,732 |

The binary shrank from 65 to 45 MB. Fat LTO with one unit gained about as much over thin (5 to 12%, on an earlier commit), but its
link alone took over ten minutes on the busy machine. An [earlier try](cost-of-a-request.md) had found no gain, by peak rates.

## A profile-guided build

On two-core virtual machines a request took about 1 ms of user CPU, three times its cost at peak rates, and no symbol had over 1%.
A profile lets the compiler put the code that runs together, and move the rest away. `deploy/train-profile` is the training load.

Both builds are of a7bc6f8, with thin LTO and one codegen unit. Each cluster had six storage nodes on twelve shared cores, and 4,000
objects. A load ran for 5 s, or 4 s in a closed loop, and the plain build always sent it. These loads resemble the training.

| CPU a request, us; three runs | Read | Write | GET 4 KiB | PUT 4 KiB |
|---|---|---|---|---|
| In turn: plain | 1,476 / 1,610 / 1,657 | 5,131 / 5,532 / 6,221 | 704 / 434 / 295 | 1,740 / 1,569 / 1,480 |
| In turn: **guided** | 1,246 / 1,385 / 1,262 | 5,388 / 5,472 / 5,105 | 313 / 263 / 253 | 1,233 / 1,319 / 1,110 |
| Both at once: plain | 1,564 / 1,687 / 1,500 | 6,078 / 6,140 / 5,705 | 445 / 494 / 542 | 1,792 / 1,660 / 1,970 |
| Both at once: **guided** | 1,301 / 1,446 / 1,224 | 5,298 / 5,362 / 4,772 | 344 / 341 / 388 | 1,409 / 1,258 / 1,702 |
| Saved, both at once | 16% | 14% | 28% | 19% |

The machine grew quieter during the runs in turn, so their first two GET pairs mean little: the rates went from 4,380 to 29,038 a
second. In the quietest pair, GET rose from 26,956 to 29,038 a second and PUT from 5,445 to 6,998. In turn, writes saved only 5%, and
lost one pair. The figures include the kernel's share, which no profile changes. An idle job gains nothing clear: on 6,000 objects, both at once,
it took 3.30 / 2.65 / 2.92 CPU-s plain, and 3.32 / 2.65 / 2.67 with a second guided build.

`deploy/release-archive` now builds this way. The price is a second build (7 to 8 minutes each on the busy machine), under two
minutes of training, and a binary that differs from one build to the next unless the profile is kept. No profile is committed,
as it would go stale unnoticed: it finds functions by symbol, and symbols change with the compiler, the build settings and a crate's
dependencies. For that reason the instrumented build has the release's settings too.

Not tried: BOLT, and leaving the load generator out of the profile. Its loop that makes content has half of all the counts, which
raises the bar for what the compiler treats as hot.

## Tried or weighed, and not kept

| | |
|---|---|
| The program's code copied into huge pages | 7 to 26% *more* CPU, perhaps as the nodes no longer shared it. Not tried with one node a machine |
| `SCHED_BATCH` for every thread | 4 to 10% less CPU, but a woken thread would wait behind the sweep |
| A cache of signing keys | s3s has no place for one, and deriving and signing are 0.5% of a 4 KiB GET |
| A parser of our own for GET and PUT | s3s has 6.5% of a 4 KiB GET, and 3% of a 128 KiB PUT |
| MD5 from `fast-md5` | 200 against 240 us for 128 KiB, which is under 2% of that PUT, for assembly from a little-known crate |
| Not copying a PUT's body into its chunk | 0.3% of a 128 KiB PUT. The other copies were between nodes |
| A cheaper load generator | A read takes it one write, 1.5 reads and 2.6 waits, and signing and checking are under a quarter of its CPU |

**The settings moved into the binary,** as the symbol that the allocator reads, because `cargo install` from a registry or git ignores `.cargo/config.toml`. `stats_print` shows the same options both ways.
It also shows a thread cache's limit of 32 KiB both ways, and not the 256 KiB that is asked for. jemalloc 5.4 caps it there, so [the option went](profile-of-a-request.md).
