# Fewer system calls for a request

**Problem.** A request should cost 70% of the CPU that it did in 0.3.0. A profile had named several small items, and no large one.

**That goal is missed.** Large writes became about a tenth cheaper, and reads hardly at all. The two changes that promised most, shared calls and rustls's unbuffered interface, were tried or read, and gain nothing.

**Method.** The machine had a load average of 60 to 90, so only counts mean much. Clusters of five storage nodes ran at once under the same load, for 5 s each, with `perf stat` on the storage nodes. The builds were incremental releases without LTO. Each figure is of one run, and includes the nodes' background work.

## What was kept

Each is a commit of its own. The first five were counted together, but each shows in its own columns.

| For each request: before, after | System calls | `statx` | `statfs` | `open` | `madvise` | Page faults | CPU, µs |
|---|---|---|---|---|---|---|---|
| Read of mixed size, 1,000 a second | 21.0, 20.7 | 0.7, 0.7 | 0.1, 0.1 | 0.1, 0.1 | 0.38, 0.13 | 7.3, 4.0 | 1,946, 1,847 |
| Write of mixed size, 270 a second | 95, 89 | 11.9, 2.4 | 3.9, 0.4 | 1.6, 0.3 | 1.3, 0.7 | 9.8, 4.8 | 6,276, **6,564** |
| GET 4 KiB, 32 at once | 12.5, 12.5 | 0.2, 0.2 | 0, 0 | 0, 0 | 0.04, 0.01 | 0.6, 0.4 | 645, 632 |
| PUT 4 KiB | 53, 46 | 5.6, 0.7 | 2.5, 0.1 | 0.1, 0.1 | 0.21, 0.03 | 1.6, 0.9 | 3,207, 3,153 |
| GET 128 KiB | 17.2, 17.4 | 0.2, 0.2 | 0, 0 | 0, 0 | 0.07, 0.03 | 0.9, 0.7 | 1,180, 1,178 |
| PUT 128 KiB | 62, 48 | 8.2, 1.1 | 2.5, 0.2 | 1.3, 0.2 | 0.46, 0.11 | 2.3, 0.6 | 5,470, 4,946 |
| PUT 4 MiB, 2 at once | 541, 441 | 69, 14 | 20, 2 | 11, 2 | 7.1, 5.1 | 63, 35 | 45,615, 41,276 |

What is left of `statx` is the 85 a second of an idle node. The worse write also made 15% more syncs and 7% more sends, which no change explains.

| Change | Its column | What becomes of the guard |
|---|---|---|
| **Records are admitted on credit** while a volume has 1 GiB and 4,096 inodes to spare | `statfs`, and four `statx` an append | The volume and its pins are checked once a second, once a segment, and after a failed append. A program that fills the volume can cost the headroom one segment, which is a quarter of it. Nearer to full, each append measures as before |
| **An open segment keeps its direct descriptor** | `open`, and two `statx` | It is closed each second and at the seal. So a deleted file or a swapped folder is noticed within a second. Until then appends go to the volume that has the other copies, as small ones always did |
| **The allocator purges in a thread of its own** | `madvise` and page faults | |
| **hyper's table has 125 headers,** not 1,000 | The small GET's CPU, by 2% at most | A request with over 125 headers gets its 431 without XML |
| **MD5 is AWS-LC's assembly** | The large PUTs' CPU. MD5 had been 13% of one of 4 MiB | It takes 40 lines of `unsafe` calls, since the Rust wrapper has no MD5. The library was linked already |
| **A peer that answers calls gets one probe a second,** not five | Sends. At 25 requests a second a node, 10.9 and 10.8 became 10.2 and 9.7. At the reference rates, and in CPU, nothing showed. The later build had other changes too | The large probe always goes. One that waits 20 ms brings all five back for eight seconds, so a limp is found up to a second later. On machines that stall often it will seldom apply |

## Shared calls gain nothing

A gateway already merges its lookups for one range, and a leader its appends for one peer, once a few calls are under way. Two ways to share more were built as switches.

| For each request, three clusters at once | GET 4 KiB: sends, CPU in µs | PUT 4 KiB |
|---|---|---|
| As it is | 5.2, 1,897 | 10.9, 6,399 |
| One call under way, for each range and each Raft peer | 4.3, 1,939 | 11.2, 7,574 |
| A frame that follows another within 0.3 ms waits for the worker's other tasks | 4.6, 1,843 | 9.7, 5,952 |
| Again, as it is | 5.5, 1,075 | 12.3, 3,914 |
| Again, within 0.3 ms | 5.2, 1,064 | 12.0, 4,037 |
| Again, within 1 ms | 5.0, 1,072 | 11.7, 3,965 |

The second way covers vouches, appends and replies alike, and waits for no network. But the sends that it saves come back as switches of thread. The first also served a quarter fewer PUTs.
At the reference rates a node calls each peer a few times a second, so there is nothing to share there. Neither was kept.

## rustls's unbuffered interface copies no less

This is by reading version 0.23.49. Its `encrypt` still seals each record in a new buffer, and then copies that into the caller's, which is one copy more than today. `next_record` still hands out a copy of the plaintext.
It would save one copy on receipt. It also cannot export keying material, which each host's proof signs. So it waits for a version that decrypts in place.

## Against 0.3.0, on a quiet machine

`DURATION=5s bench/everyday` ran on 32 cores, with f5124ea0 and e252016a in turns. Both had 16 codegen units and no link-time optimisation. The host was short of cores for the second pair, and a little for the newer build's first run. No request failed, and no answer was wrong.

| | 0.3.0 | e252016a |
|---|---|---|
| CPU for a request at a fixed rate, µs | 1,384 / 1,496 / 1,302 | 1,386 / 1,565 / 1,303 |
| p99 at that rate, ms | 7.3 / 10.8 / 7.3 | 9.5 / 21.5 / 6.7 |
| Peak GETs of 4 KiB, thousands a second | 31.4 / 21.2 / 30.6 | 28.6 / 25.4 / 29.3 |
| CPU for each, µs | 314 / 429 / 321 | 346 / 386 / 337 |
| Peak PUTs of 4 KiB, thousands a second | 8.4 / 5.6 / 7.6 | 8.2 / 6.1 / 7.9 |
| CPU for each, µs | 1,306 / 1,632 / 1,305 | 1,305 / 1,575 / 1,394 |
| Peak of the reference mix, thousands a second | 7.0 / 4.5 / 7.2 | 7.7 / 5.5 / 7.4 |
| CPU for each, µs | 1,396 / 1,827 / 1,291 | 1,268 / 1,547 / 1,306 |
| A revocation, ms | 76 / 97 / 63 | 63 / 66 / 64 |
| A job on 9 GB of copies, which outlasted the load, s | 21.9 / 23.3 / 22.1 | 21.9 / 21.8 / 23.4 |
| Worst read p99 before it, ms | 11 / 18 / 30 | 14 / 15 / 14 |
| Worst write p99 before it, ms | 37 / 96 / 55 | 52 / 96 / 50 |
| Worst read p99 during it, ms | 49 / 201 / 61 | 17 / 78 / 51 |
| Worst write p99 during it, ms | 90 / 352 / 80 | 147 / 94 / 72 |

**The target was 70% of 0.3.0's CPU, and the result is 100%.** The changes above mostly spare large appends, while this rate is of small objects, four fifths of them reads. Their cost is in sockets, syncs and wake-ups, which stayed. The mix's peak was higher in each pair. Small GETs were 4 and 9% slower in the two calm pairs, for a cause that was not looked for.

No run had the [stall before the job](cost-of-format-7-fixes.md) that two of seven earlier ones had. Three runs cannot rule it out. `bench/side-by-side` was not run, but with level peaks its goal of twice the better peer is surely still missed.

## What is left

A profile with call graphs has no part of Keyfall's own above a few percent. Of a small GET, the lookup's client has 15%, writes to sockets 13%, and threads that wake each other 4%. Of a small PUT, syncs have 9%, sockets 13%, openraft's core 7% and applying 5%.
