# The one-machine figures of 0.2

**Problem.** Most of [the page](../docs/performance.md#one-machine) was of older commits. These are the runs that replaced them, on three fresh machines of one kind.
Each build sent its own load. No run gave a wrong answer. Errors are named where there were any.

## Requests and jobs

`bench/everyday` and `bench/reference-load requests idle_job`, by turns, with thin LTO, 16 codegen units and no profile.

| | A: 8b37ca8 | A: 42251394 | B: 8a1b900 | B: 760735c7 |
|---|---|---|---|---|
| Fixed rate: p99, ms | 5.6 / 8.1 / 6.5 | 6.8 / 7.0 / 6.1 | 77.8 / 5.8 / 90.1 | 8.1 / 8.4 / 7.3 |
| Its CPU, us | 961 / 960 / 1025 | 1021 / 1072 / 988 | 1392 / 1329 / 1247 | 1051 / 1096 / 1092 |
| GET 4 KiB, a second | 52911 / 48912 / 45261 | 35213 / 39101 / 41073 | 49733 / 52413 / 50864 | 36407 / 38471 / 36905 |
| Its CPU, us | 183 / 197 / 212 | 278 / 251 / 239 | 202 / 191 / 187 | 270 / 256 / 267 |
| PUT 4 KiB, a second | 12877 / 12365 / 12782 | 10591 / 10819 / 11372 | 9773 / 9548 / 9225 | 10647 / 10912 / 10391 |
| Its CPU, us | 812 / 851 / 830 | 1017 / 989 / 937 | 1053 / 1077 / 1036 | 1010 / 981 / 1035 |
| Mixed sizes, a second | 7868 / 8228 / 8812 | 8188 / 8433 / 8664 | 8083 / 8429 / 6867 | 8169 / 8261 / 7689 |
| Its CPU, us | 1171 / 1146 / 1056 | 1216 / 1171 / 1115 | 1229 / 1187 / 1298 | 1220 / 1186 / 1262 |
| Revoke, ms | 54 / 79 / 55 | 65 / 63 / 62 | 56 / 57 / 79 | 73 / 61 / 59 |
| Job beside clients, s | 15.0 / 16.6 / 15.2 | 16.6 / 16.1 / 16.2 | 20.4 | 20.8 / 22.6 / 25.9 |
| Worst read p99 before it, ms | 7.2 / 6.1 / 6.9 | 6.5 / 6.8 / 6.8 | 10.8 | 8.2 / 9.7 / 9.2 |
| Worst write p99 before it | 10.5 / 9.5 / 9.7 | 11.3 / 11.5 / 12.3 | 27.1 | 19.5 / 32.3 / 39.9 |
| Worst read p99 during it | 10.5 / 10.2 / 9.5 | 11.0 / 11.0 / 9.5 | 58.4 | 45.1 / 48.1 / 49.2 |
| Worst write p99 during it | 14.8 / 18.9 / 14.6 | 20.5 / 16.9 / 14.3 | 116.7 | 55.3 / 73.7 / 71.7 |
| CPU of a read, us | 1083 / 1111 / 1144 | 1274 / 1140 / 1221 | 1184 / 1273 / 1271 | 1226 / 1268 / 1207 |
| CPU of a write, us | 4478 / 4160 / 4467 | 4953 / 5009 / 5459 | 5984 / 6116 / 6404 | 5138 / 4934 / 4940 |
| `dd`, s | 12.9 / 15.8 / 16.1 | 15.9 / 15.3 / 15.9 | 14.9 / 17.9 / 20.0 | 14.3 / 17.6 / 14.4 |
| Idle job, s | 12.6 / 13.7 / 10.0 | 9.7 / 9.8 / 11.2 | 11.2 / 15.5 / 13.7 | 18.0 / 13.9 / 18.1 |
| Its CPU, s | 23.9 / 24.1 / 22.2 | 23.3 / 23.9 / 24.3 | 25.5 / 24.6 / 27.1 | 27.3 / 25.7 / 24.5 |
| Waiting for the host in the whole turn, s | 0.4 / 0.6 / 0.4 | 0.9 / 0.6 / 1.0 | 1.1 / 0.7 / 1.7 | 3.9 / 48.9 / 1.9 |

My limit of 120 s for `bench/everyday` cut off two of the baseline's jobs. The script took 75 s on A.
Clients did far worse beside a job on B. The baseline did too, so I suspect B's disk. But the later commit differs between A and B as well, and 8b37ca8 did not run on B, so that is not shown.
I guess that small GETs pay for [majority reads](majority-read.md). That was not measured apart.

## Other scripts on machine B, 760735c7

The page has the rates of `bench/side-by-side`.

| CPU a request, us | Keyfall | MinIO | SeaweedFS |
|---|---|---|---|
| GET 4 KiB | 346 / 348 / 375 | 742 / 778 / 852 | 691 / 770 / 742 |
| PUT 4 KiB | 1397 / 1355 / 1462 | 3679 / 3681 / 3700 | 2694 / 2911 / 2899 |
| GET 128 KiB | 788 / 753 / 837 | 1149 / 1148 / 1350 | 1301 / 1344 / 1358 |
| PUT 128 KiB | 2580 / 2566 / 2798 | 4724 / 4600 / 5301 | 4919 / 4802 / 4651 |

| `bench/overload` | Peak | Twice | Five times |
|---|---|---|---|
| Reads served, a second | 3564 / 3059 / 3425 | 3451 / 2848 / 2461 | 2061 / 1634 / 1907 |
| Writes served | 960 / 828 / 900 | 920 / 757 / 657 | 572 / 440 / 524 |
| `SlowDown`, in all | None | 46974 / 41174 / 55504 | 199084 / 173215 / 191166 |
| Quiet reads' p99, ms | | 86 / 111 / 168 | 442 / 451 / 410 |
| Quiet writes' p99, ms | | 129 / 172 / 483 | 557 / 573 / 672 |

**That is far worse than a5dd98a on another machine,** where the quiet tenant had 60 to 88 ms at twice the peak, and 92 to 233 ms or a few refusals at five times. The two did not take turns, and the cause is unknown.

The third run of `bench/skew steady` had 1,834 failed reads and 489 failed writes. The script does not print their kind. The host was not short of cores in that turn.
Both scripts were later [compared with 8b37ca8](bugs/drain-lets-a-flood-pile-up.md).

| `bench/full-store`, beside a compiler | Time, s | CPU, s | Peak, MiB |
|---|---|---|---|
| The first 6 million copies | 17.5 | 82.8 | 363 |
| The next 48 million | 177.4 | 521.1 | 2851 |
| The last 6 million | 27.6 | 66.4 | 3151 |
| A start | 8.0 | | 3208 |
| A sweep | 61.4 | 122.1 | 3441 |
| Thinning to 35 million | 45.4 | 46.7 | 3550 |

My time limit cut off its last step, the compaction.

## A third machine, b90e736f without LTO

One run each of `bench/tenants`, `operations` and `exposure`, whose figures are on the page. The processors waited for the host for 63, 0.5 and 38 s.
Several figures are about half as good as those of 021fbf0's profile-guided build on another machine. How much of that is the build is unknown.

| | 021fbf0 | b90e736f |
|---|---|---|
| Revoke among 150 nodes: median, worst, ms | 93, 108 | 197, 476 |
| `reprotect --all`, s | 31 | 62, and 1,250 CPU-s |
| Holds placed and lifted, a second | 7521, 8176 | 5310, 2541 |
| Bulk delete, ms | 29 to 31 | 48 to 63 |

`bench/count 6000000` was still writing when I stopped it after 410 s, beside a compiler. No time was left for `growth`, `spread` or the other parts of `tenants`.

## The release archive

With its own settings, `deploy/release-archive` was still compiling, with no error, when my limit of 1,400 s ended it. I had guessed 15 minutes, and ran other builds beside it. So the peers met a plain build.
On 89ee8873 it finished with its own settings, in 47 minutes on four cores of a busy machine.

With `CARGO_PROFILE_RELEASE_LTO=off`, 16 codegen units and Debian's `llvm-22`, it finished on b90e736f in 726 s, with no warning. The archive had 36 MiB, and its checksum held. `keyfall demo` passed its 15 checks from the unpacked archive, in 4.7 s.
