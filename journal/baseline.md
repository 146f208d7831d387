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
