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
