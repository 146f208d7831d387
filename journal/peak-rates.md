# Peak rates beside the peers

**Problem.** The goal is twice the better of MinIO and SeaweedFS, and Keyfall had 1.3 to 1.6 times.

`DURATION=3s bench/side-by-side` on a91399a, on the quiet machine of `docs/performance.md`, the stores taking turns. No store
gave an error or a wrong answer. That commit has cheaper calls and catalog reads as well as the changes here and in
[the allocator and the build](allocator-and-build.md), so the gain cannot be divided.

| A second, three runs | Keyfall | MinIO 2025-01-20 | SeaweedFS 4.18 | Over the better peer (medians) |
|---|---|---|---|---|
| PUT 4 KiB | 6,517 / 7,244 / 6,370 | 984 / 1,018 / 1,168 | 2,945 / 3,085 / 2,926 | 2.2 |
| GET 4 KiB | 25,820 / 31,012 / 24,789 | 13,610 / 15,259 / 14,871 | 12,289 / 13,835 / 12,179 | 1.7 |
| PUT 128 KiB | 3,333 / 3,713 / 3,080 | 975 / 946 / 902 | 1,934 / 2,153 / 2,096 | 1.6 |
| GET 128 KiB | 10,811 / 13,040 / 12,160 | 7,643 / 9,258 / 9,460 | 7,212 / 7,737 / 6,705 | 1.3 |

**Only one row meets the goal,** and partly because SeaweedFS was a fifth slower there than in the earlier runs. Keyfall's own
medians rose by 8 to 23%, from one machine to a like one. Its servers used about 8.5 of the 12 cores in every row.

## Two changes, each taken out

These runs came between the ones above. Rates, then the servers' median CPU a request.

| | As it is | Three threads a node, not two | No early fetch |
|---|---|---|---|
| GET 4 KiB | 25,820 / 31,012 / 24,789; 325 us | 25,144 / 24,481 / 25,154; 366 us | 24,620 / 27,178 / 23,405; 353 us |
| GET 128 KiB | 10,811 / 13,040 / 12,160; 735 us | 12,091 / 10,204 / 11,966; 841 us | 11,899 / 13,510 / 10,573; 767 us |
| PUT 4 KiB | 6,517 / 7,244 / 6,370; 1,262 us | 6,524 / 6,449 / 6,795; 1,342 us | 6,618 / 6,474 / 5,901; 1,304 us |
| PUT 128 KiB | 3,333 / 3,713 / 3,080; 2,510 us | 3,571 / 2,771 / 2,787; 2,906 us | 3,402 / 3,565 / 2,775; 2,505 us |

**Threads.** A dev cluster's nodes now share out the cores, where they took twice as many threads. A spare thread is woken for
work that its sibling would have reached in a moment. Rates are the same, for 6 to 14% less CPU.

**The early fetch.** A gateway remembers the one chunk of 32,768 small objects, and fetches it while the catalog answers. The bytes
are used only if the catalog names that chunk; a wrong guess is dropped, not waited for. I expected up to a quarter more 128 KiB
GETs. **No gain shows**: the PUT rows, which it cannot touch, differ as much. It stays because it takes a round trip out of
such a read's path, which should count between machines. That was not measured.

## The fall in GET since the baseline

[It](baseline.md) is still unexplained, and may have been noise: one build's runs here span 25%, and that fall was 10 to 14%.
The medians are now 5% above and 1% below the baseline's, which was not run again. I suspected the waits between read rounds and
between unwrap calls. Taking out each, in single runs on a busy machine, changed nothing that could be told from noise.
