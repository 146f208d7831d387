# What the fixes in 0.3 cost

`bench/everyday` ran on 32 cores, with b3f03b15 and 840775ef by turns, three times each, without LTO. No run had an error or a wrong answer. The fixes were timed together, not singly.

| Figure | b3f03b15 | 840775ef |
|---|---|---|
| CPU at a fixed rate, µs a request | 1,283, 1,359, 1,361 | 1,384, 1,428, 1,409 |
| p99 at that rate, ms | 8.7, 9.7, 12.8 | 6.9, 7.9, 8.2 |
| GETs of 4 KiB a second | 27,564, 27,750, 26,635 | 30,230, 28,922, 29,107 |
| PUTs of 4 KiB a second | 7,939, 8,049, 8,015 | 7,789, 8,004, 8,070 |
| A job of 9 GB, s | 17.0, 19.5, 18.0 | 17.3, 19.2, 19.2 |
| Worst read p99 during it, ms | 14.8, 14.3, 14.8 | 13.3, 15.4, 15.9 |
| Worst write p99 during it, ms | 21.5, 116.7, 23.6 | 21.0, 30.2, 22.5 |

Only the CPU at a fixed rate is clearly worse, by 4%. The likely cause is that every voter now gets each entry at once. The import's further requests, and a job under overload, were not timed.

## With the fixes to evidence, quotas, disks and restores

The same method, for f9a48f11. No run had an error or a wrong answer.

| Figure | b3f03b15 | f9a48f11 |
|---|---|---|
| CPU at a fixed rate, µs a request | 1,339, 1,244, 1,250 | 1,448, 1,322, 1,390 |
| p99 at that rate, ms | 9.5, 9.0, 9.0 | 8.2, 6.7, 7.6 |
| GETs of 4 KiB a second | 27,432, 30,177, 28,354 | 23,318, 30,321, 29,870 |
| PUTs of 4 KiB a second | 8,147, 8,530, 8,924 | 6,131, 8,901, 8,046 |
| A job of 9 GB, s | 21.3, 19.0, 21.6 | 22.1, 24.2, 28.8 |
| Worst read p99 during it, ms | 15.6, 41.0, 90.1 | 49.2, 27.6, 52.2 |
| Worst write p99 during it, ms | 79.9, 50.2, 143.4 | 98.3, 81.9, 71.7 |

By the medians, CPU at a fixed rate is 11% worse, and the job 14% longer. Neither pair of ranges overlaps. The new runs waited 6 to 15 s for the host's CPUs, and the old ones 1 to 2 s, which may explain a part. The causes were not traced. Each GET takes more locks for the access log, and each survey makes two more scans.

The later fixes to the audit and to ranges were not timed. In debug builds, deleting a key's versions oldest first takes about six times the CPU that it did, since each delete looks for an older version to hand its date to.

## With the fixes to the stated limits

The same method, for 20004714, which has all of the fixes above. No run had an error or a wrong answer.

| Figure | b3f03b15 | 20004714 |
|---|---|---|
| CPU at a fixed rate, µs a request | 1,348, 1,356, 1,199 | 1,467, 1,442, 1,363 |
| p99 at that rate, ms | 11.5, 10.5, 12.8 | 8.1, 8.7, 8.4 |
| GETs of 4 KiB a second | 29,134, 27,546, 31,019 | 27,651, 29,599, 29,230 |
| PUTs of 4 KiB a second | 8,121, 7,673, 8,565 | 7,488, 9,162, 8,009 |
| Requests of mixed sizes a second | 6,577, 7,064, 6,816 | 6,547, 7,205, 4,106 |
| A job of 9 GB, s | 20.8, 21.4, 21.5 | 24.4, 26.3, 27.0 |
| Worst read p99 during it, ms | 164, 475, 655 | 770, 56, 1,769 |
| Worst write p99 during it, ms | 737, 770, 1,114 | 1,212, 152, 3,539 |

By the medians, CPU at a fixed rate is 7% worse, and the job 23% longer. Neither pair of ranges overlaps, and waits for the host's CPUs do not explain the job. Its cause was not traced.
The tails were far worse than in the earlier runs for both commits, even before the job, so they show nothing. Repair, which now opens each copy, was not timed.

## With the last fixes

The same method, for 10bc56a2. No run had an error or a wrong answer.

| Figure | b3f03b15 | 10bc56a2 |
|---|---|---|
| CPU for a request at a fixed rate, µs | 1,322, 1,258, 1,203 | 1,374, 1,327, 1,417 |
| p99 at that rate, ms | 11.3, 12.8, 9.7 | 17.4, 7.9, 12.8 |
| Peak GETs of 4 KiB, thousands a second | 27.2, 32.7, 38.3 | 30.5, 30.0, 30.3 |
| Peak PUTs of 4 KiB, thousands a second | 8.4, 8.6, 10.2 | 7.6, 8.4, 8.5 |
| Peak of the mix, thousands a second | 6.2, 7.7, 7.7 | 7.1, 7.6, 7.1 |
| A job on 9 GB of copies, s | 22.8, 22.1, 21.7 | 22.0, 20.0, 23.0 |
| Worst read p99 during it, ms | 50, 47, 15 | 58, 56, 50 |
| Worst write p99 during it, ms | 72, 76, 66 | 90, 68, 111 |

By the medians, CPU at a fixed rate is 9% worse, and the ranges do not overlap. The job is as fast. No change since 20004714 was aimed at it, so either the earlier 23% or this result may be the machine's.
The check of a key for each paced piece, the wait for unopened copies, and the import's further lookups are not in this load.
