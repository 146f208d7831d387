# The baseline, and what changed since

The tag `baseline` (8a1b900) against 0eea6f0, alternately, on the machine of `docs/performance.md`. Both were driven by the
later commit's `bench/side-by-side keyfall` and `bench/reference-load requests idle_job`, with `DURATION=3s`.

| Three runs each | Baseline | 0eea6f0 | Outside the baseline's range? |
|---|---|---|---|
| GET 4 KiB, a second | 24,534 / 23,363 / 25,572 | 24,725 / 21,043 / 18,908 | Median 14% worse |
| PUT 4 KiB | 5,831 / 5,949 / 6,203 | 6,830 / 5,677 / 5,813 | Median 2% worse; the ranges overlap |
| GET 128 KiB | 11,728 / 12,435 / 12,311 | 12,658 / 11,100 / 10,396 | Median 10% worse |
| PUT 128 KiB | 3,039 / 2,686 / 3,033 | 3,355 / 3,078 / 2,447 | Median 1% better; the ranges overlap |
| p99 of that PUT, ms | 45 / 46 / 38 | 19 / 18 / 24 | Better |
| CPU of a read at the reference rate, us | 1,228 / 1,375 / 1,514 | 1,226 / 1,547 / 1,242 | No |
| CPU of a write at the reference rate, us | 6,301 / 6,562 / 6,497 | 5,184 / 6,119 / 5,414 | 17% better |
| Idle job on 4 GB, s | 11.7 / 13.3 / 13.9 | 7.9 / 11.0 / 8.2 | 38% better |
| Its CPU, s | 24.4 / 25.1 / 26.4 | 23.7 / 25.5 / 25.2 | No |

Peak rates did not improve, and GET may have got worse: I did not find out. The first pair of runs shows no loss. In the
later commit's third run the virtual processors waited 18 s for the host, against under 1.5 s in all others, and MinIO was
slower then too. Only the later commit's jobs came just after a `dd` copy, which may have left the disk quicker to write,
so the job's gain is not certain either.

## Against e0715f7

The same method, with `bench/two-cores` too. The virtual processors waited for the host for 22, 1 and 43 s in the baseline's runs,
and for 25, 158 and 274 s in the later commit's, which also ran `bench/skew` on all cores.

| Three runs each | Baseline | e0715f7 | Medians |
|---|---|---|---|
| GET 4 KiB, a second | 18,717 / 24,050 / 17,696 | 25,315 / 26,134 / 26,100 | 39% better; 9% over the baseline's best |
| PUT 4 KiB | 4,496 / 5,658 / 4,238 | 5,490 / 6,751 / 6,884 | 50% better; the ranges overlap |
| GET 128 KiB | 8,025 / 11,698 / 11,192 | 9,809 / 12,408 / 6,942 | 12% worse; the ranges overlap |
| PUT 128 KiB | 2,342 / 2,956 / 3,213 | 3,182 / 3,592 / 1,873 | 8% better; the ranges overlap |
| CPU of a read at the reference rate, us | 1,592 / 1,166 / 1,321 | 1,918 / 1,160 / 1,192 | 10% better; the ranges overlap |
| CPU of a write, us | 7,358 / 6,239 / 6,290 | 6,327 / 4,931 / 5,053 | 20% better |
| Idle job on 4 GB, s | 11.1 / 12.6 / 11.9 | 7.2 / 19.1 / 16.4 | 38% worse; `dd` took 14 s before the one and 17 s before the other |
| Its CPU, s | 26.8 / 23.0 / 26.7 | 20.7 / 25.5 / 23.6 | 12% better; the ranges overlap |
| Two cores, with jobs: read p99, ms | 76 / 76 / 60 | 45 / 113 / 56 | 26% better; the ranges overlap |
| The same: write p99, ms | 72 / 70 / 61 | 51 / 106 / 76 | 9% worse; the ranges overlap |

Only small GETs are outside the baseline's range in every run. The two slow jobs came in the runs with the longest waits for the host,
but that this caused them is a guess.

## Against 3425362

Five runs each, alternately, on a fresh machine with 32 AMD EPYC cores that runs nothing else. Its host was quiet.
Both are built with 16 codegen units
and with no profile, so the gain of `deploy/release-archive` is not in these figures. Each commit's own `keyfall bench` sends its load.
"CPU" is the servers' alone. No run had an error or a wrong answer. Bold marks a row whose two ranges do not overlap.

```sh
# In each of two checkouts, with the later one at ../candidate. Needs jq and make.
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release
export DURATION=3s
../candidate/bench/side-by-side keyfall
../candidate/bench/reference-load requests idle_job
```

| Five runs each, in order | Baseline | 3425362 | Medians |
|---|---|---|---|
| GET 4 KiB, a second | 23,998 / 22,553 / 21,405 / 22,758 / 24,244 | 27,911 / 26,383 / 25,558 / 25,616 / 25,291 | 22,758 and 25,616: **13% better** |
| Its CPU, us | 338 / 364 / 371 / 355 / 342 | 314 / 320 / 347 / 341 / 345 | 355 and 341: 4% better |
| Its p99, ms | 2.8 / 2.9 / 3.0 / 2.9 / 2.8 | 2.4 / 2.5 / 2.8 / 2.8 / 2.8 | 2.9 and 2.8: 4% better |
| PUT 4 KiB, a second | 5,906 / 5,617 / 5,611 / 5,084 / 5,961 | 7,162 / 6,764 / 6,530 / 6,920 / 6,326 | 5,617 and 6,764: **20% better** |
| Its CPU, us | 1,577 / 1,673 / 1,617 / 1,786 / 1,581 | 1,192 / 1,219 / 1,249 / 1,215 / 1,308 | 1,617 and 1,219: **25% better** |
| Its p99, ms | 14.8 / 12.3 / 12.3 / 14.3 / 11.3 | 8.2 / 9.0 / 9.7 / 8.7 / 9.2 | 12.3 and 9.0: **27% better** |
| GET 128 KiB, a second | 11,051 / 12,080 / 10,560 / 11,275 / 12,095 | 12,419 / 11,893 / 12,026 / 11,976 / 11,855 | 11,275 and 11,976: 6% better |
| Its CPU, us | 843 / 776 / 883 / 815 / 765 | 732 / 760 / 758 / 764 / 770 | 815 and 760: 7% better |
| Its p99, ms | 8.4 / 5.9 / 6.7 / 6.0 / 5.8 | 6.5 / 6.4 / 6.4 / 6.4 / 6.9 | 6.0 and 6.4: 6% worse |
| PUT 128 KiB, a second | 2,974 / 2,753 / 2,495 / 2,906 / 2,910 | 3,673 / 3,656 / 3,450 / 3,442 / 3,352 | 2,906 and 3,450: **19% better** |
| Its CPU, us | 3,189 / 3,429 / 3,613 / 3,246 / 3,228 | 2,315 / 2,299 / 2,345 / 2,352 / 2,423 | 3,246 and 2,345: **28% better** |
| Its p99, ms | 47.1 / 47.1 / 23.0 / 23.0 / 44.0 | 15.6 / 16.4 / 16.4 / 17.4 / 17.9 | 44.0 and 16.4: **63% better** |
| CPU of a read at the reference rate, us | 1,301 / 1,344 / 1,501 / 1,256 / 1,266 | 1,172 / 1,394 / 1,298 / 1,227 / 1,434 | 1,301 and 1,298: the same |
| Its p99, ms | 7.2 / 7.9 / 7.8 / 6.9 / 7.3 | 6.5 / 336 / 7.3 / 6.9 / 8.1 | 7.3 and 7.3: the same |
| CPU of a write at the reference rate, us | 6,240 / 6,033 / 7,182 / 6,045 / 5,814 | 4,558 / 4,391 / 5,041 / 4,689 / 4,982 | 6,045 and 4,689: **22% better** |
| Its p99, ms | 9.5 / 11.5 / 11.5 / 11.0 / 10.0 | 10.8 / 8.7 / 10.2 / 10.0 / 11.0 | 11.0 and 10.2: 7% better |
| Idle job on 4 GB, s | 13.2 / 12.0 / 13.2 / 13.4 / 12.7 | 8.0 / 11.1 / 10.9 / 8.1 / 12.2 | 13.2 and 10.9: 17% better |
| Its CPU, s | 25.0 / 23.9 / 26.3 / 25.2 / 25.3 | 25.2 / 24.2 / 24.7 / 22.8 / 22.3 | 25.2 and 24.2: 4% better |
| `dd` of the job's files, s | 14.0 / 11.6 / 13.9 / 12.4 / 14.0 | 16.2 / 13.7 / 16.4 / 15.1 / 13.9 | 13.9 and 15.1 |
| Waiting for the host, s | 0.5 / 0.8 / 7.4 / 0.9 / 0.5 | 0.9 / 0.6 / 1.3 / 1.0 / 1.7 | 0.8 and 1.0 |

**Neither loss of e0715f7's runs shows again.** 128 KiB GETs are no worse, and their gain is too small to tell from noise. Four of the five
idle jobs beat the baseline's best, for about the same CPU. Writes gained most: over a fifth less CPU, in every load.

One run of reads at the reference rate had a p99 of 336 ms, with almost no waiting for the host. Its cause is unknown. It is the only
such run of this commit's fifteen, here and below.

## The release, 12d64c1, against 3425362

The same method on another such machine, with a second pass of `requests` after the job, to look for that stall. No run had an error or a wrong answer.

| Five runs each, in order | 12d64c1 | 3425362 | Medians |
|---|---|---|---|
| GET 4 KiB, a second | 27,433 / 25,093 / 23,820 / 25,904 / 25,913 | 27,114 / 26,087 / 24,814 / 25,233 / 28,070 | 25,904 and 26,087: 1% better |
| Its CPU, us | 317 / 353 / 368 / 336 / 335 | 329 / 335 / 341 / 326 / 312 | 336 and 329: 2% better |
| Its p99, ms | 2.8 / 2.9 / 3.1 / 2.8 / 2.8 | 2.6 / 2.8 / 2.7 / 2.7 / 2.4 | 2.8 and 2.7: 5% better |
| PUT 4 KiB, a second | 6,856 / 6,685 / 6,576 / 6,987 / 6,746 | 6,877 / 6,719 / 6,193 / 6,468 / 7,161 | 6,746 and 6,719: the same |
| Its CPU, us | 1,182 / 1,261 / 1,284 / 1,224 / 1,259 | 1,226 / 1,246 / 1,272 / 1,252 / 1,167 | 1,259 and 1,246: 1% better |
| Its p99, ms | 9.7 / 9.0 / 9.0 / 8.7 / 8.7 | 8.4 / 9.0 / 9.7 / 9.2 / 8.2 | 9.0 and 9.0: the same |
| GET 128 KiB, a second | 11,047 / 11,317 / 10,542 / 12,189 / 11,035 | 12,821 / 12,356 / 11,024 / 11,812 / 12,512 | 11,047 and 12,356: 12% better |
| Its CPU, us | 809 / 809 / 866 / 747 / 817 | 709 / 731 / 831 / 769 / 725 | 809 and 731: 10% better |
| Its p99, ms | 10.5 / 6.9 / 7.6 / 6.7 / 7.6 | 6.0 / 6.1 / 7.3 / 6.5 / 6.5 | 7.6 and 6.5: 14% better |
| PUT 128 KiB, a second | 3,589 / 3,225 / 2,799 / 3,441 / 3,296 | 3,834 / 3,441 / 3,293 / 3,190 / 3,601 | 3,296 and 3,441: 4% better |
| Its CPU, us | 2,281 / 2,512 / 2,820 / 2,376 / 2,451 | 2,227 / 2,374 / 2,411 / 2,465 / 2,289 | 2,451 and 2,374: 3% better |
| Its p99, ms | 18.4 / 17.9 / 23.6 / 16.9 / 17.9 | 15.9 / 16.4 / 17.4 / 18.9 / 15.4 | 17.9 and 16.4: 9% better |
| CPU of a read at the reference rate, us | 1,156 / 1,280 / 1,372 / 1,226 / 1,324 | 1,046 / 1,253 / 1,361 / 1,195 / 1,298 | 1,280 and 1,253: 2% better |
| Its p99, ms | 6.1 / 6.4 / 8.7 / 6.5 / 6.8 | 5.4 / 6.8 / 7.2 / 6.3 / 6.7 | 6.5 and 6.7: 2% worse |
| CPU of a write at the reference rate, us | 4,072 / 4,825 / 5,455 / 4,398 / 4,644 | 4,267 / 4,786 / 5,757 / 4,865 / 5,085 | 4,644 and 4,865: 5% worse |
| Its p99, ms | 9.5 / 11.3 / 14.3 / 9.5 / 10.2 | 9.2 / 10.8 / 11.3 / 10.2 / 10.8 | 10.2 and 10.8: 5% worse |
| Second pass: CPU of a read, us | 1,178 / 1,271 / 1,417 / 1,365 / 1,247 | 1,291 / 1,391 / 1,314 / 1,406 / 1,143 | 1,271 and 1,314: 3% worse |
| Its p99, ms | 6.3 / 6.4 / 7.4 / 6.7 / 6.8 | 6.8 / 7.7 / 6.9 / 7.6 / 5.9 | 6.7 and 6.9: 4% worse |
| Second pass: CPU of a write, us | 4,370 / 4,746 / 5,693 / 4,640 / 4,710 | 4,611 / 4,958 / 5,167 / 4,835 / 4,145 | 4,710 and 4,835: 3% worse |
| Its p99, ms | 9.5 / 11.0 / 11.5 / 10.0 / 11.5 | 10.2 / 12.3 / 10.5 / 11.5 / 9.5 | 11.0 and 10.5: 5% better |
| Idle job on 4 GB, s | 7.1 / 7.5 / 13.5 / 11.9 / 8.8 | 11.5 / 12.5 / 9.3 / 8.8 / 11.1 | 8.8 and 11.1: 26% worse |
| Its CPU, s | 22.3 / 22.1 / 23.0 / 22.2 / 23.1 | 23.0 / 23.3 / 23.8 / 23.6 / 22.9 | 22.3 and 23.3: 4% worse |
| `dd` of the job's files, s | 14.7 / 14.9 / 15.9 / 14.9 / 16.0 | 14.0 / 15.2 / 17.9 / 19.1 / 14.8 | 14.9 and 15.2 |
| Waiting for the host, s | 0.6 / 1.9 / 2.1 / 0.3 / 0.5 | 0.3 / 0.9 / 1.4 / 1.2 / 0.3 | 0.6 and 0.9 |

Every pair of ranges overlaps. 128 KiB GETs were faster in four pairs of five.

**The idle job did not get better since the release, and may have got worse.** One build's time spans 7 to 13.5 s while its CPU moves by
under 5%, so five runs cannot settle a difference of a quarter in time. Its CPU was higher in four pairs of five. The savings in
[the rewriter](segment-rewriter.md) do not show in this figure, which counts all processes of six nodes on one disk. I did not find out why.

At 22.3 to 25.2 CPU-s, the ten jobs of 3425362 cost 5.6 to 6.3 CPU-s a logical GB. **On a machine that runs nothing else, the target of 3 is missed.**

## The baseline against db07d58

The method of the runs against 3425362, on another such machine. No run had an error or a wrong answer. Bold marks a row whose two ranges do not overlap.

| Three runs each, in order | Baseline | db07d58 | Medians |
|---|---|---|---|
| GET 4 KiB, a second | 19,836 / 23,203 / 22,379 | 26,623 / 25,705 / 21,151 | 15% better |
| PUT 4 KiB | 5,224 / 5,575 / 4,966 | 6,903 / 6,789 / 5,987 | **30% better** |
| GET 128 KiB | 10,936 / 11,516 / 11,539 | 11,846 / 11,827 / 11,360 | 3% better |
| PUT 128 KiB | 2,979 / 2,932 / 2,659 | 3,697 / 3,299 / 3,266 | **13% better** |
| Its p99, ms | 42 / 44 / 20 | 15 / 17 / 17 | **60% better** |
| CPU of a read at the reference rate, us | 1,298 / 1,314 / 1,609 | 1,386 / 1,446 / 1,371 | 5% worse |
| CPU of a write, us | 6,441 / 6,702 / 7,231 | 5,155 / 4,862 / 5,067 | **24% better** |
| Idle job on 4 GB, s | 8.9 / 8.4 / 9.6 | 7.9 / 9.0 / 8.3 | 7% better |
| Its CPU, s | 26.2 / 25.9 / 25.6 | 21.6 / 26.1 / 22.9 | 12% better |
| Waiting for the host, s | 0.3 / 0.7 / 1.2 | 0.5 / 0.5 / 4.9 | |

## Against 3863acdf, shortly before 0.4.0

`bench/everyday`, by turns, with thin LTO and 16 codegen units for both. Each build sent its own load. No request failed, and no answer was wrong.

| Three runs each, in order | Baseline | 3863acdf | Medians |
|---|---|---|---|
| Fixed rate: p99, ms | 82 / 5.9 / 6.3 | 7.2 / 10.2 / 9.0 | 43% worse, inside the baseline's range |
| Its CPU, us | 1,394 / 1,318 / 1,464 | 1,073 / 1,263 / 1,314 | **9% better** |
| GET 4 KiB, a second | 48,395 / 51,300 / 40,178 | 45,733 / 35,708 / 37,131 | **23% worse** |
| PUT 4 KiB | 9,395 / 9,546 / 7,794 | 12,353 / 9,253 / 8,843 | 2% worse |
| Mixed sizes | 7,819 / 7,395 / 7,770 | 8,981 / 7,823 / 8,988 | **16% better** |
| Revoke, ms | 53 / 65 / 51 | 63 / 91 / 64 | 21% worse |
| The job on 9 GB, s | 22.9 / 39.6 / 88.2 | 19.8 / 29.5 / 18.8 | Half as long |
| Worst read p99 during it, ms | 54 / 62 / 102 | 12 / 70 / 40 | 36% better |
| Worst write p99 | 115 / 143 / 270 | 66 / 106 / 66 | 54% better |

The baseline's jobs varied fourfold, probably with the disk, so their ratio is rough. Small GETs are still as far behind the baseline as 0.2.0's were. The baseline keeps no access log and seals no names, and I did not measure how much of the gap those are.
