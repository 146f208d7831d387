# Rebuilds at the disks' speed

**Problem.** A job waits for copies when a node dies, and two things held those back. A fixed ceiling gave a node 128 MB/s for reading and writing together.
And a hard disk made a seek for each copy: on a model with 8 ms seeks, a sweep ran at 21 MB/s and a rebuild's busiest source sent 2.6.

## The seeks

A fill already asked for a group's copies in the order of the source's files. But clients' writes mix a node's 30 groups, so two copies of one group lie 4 MB apart on average.
These rates are arithmetic, for chunks of 133 KB, 8 ms seeks and 150 MB/s. A sweep gets about 62 MB/s.

| Option | A source sends, MB/s | Why not |
|---|---|---|
| One read for each copy, as it was | 15 | |
| One pass over the files for all the groups that are being rebuilt | 15 to 30 | Among 150 nodes, a source shares only three to six groups with the dead node |
| An open segment for each group | 150 | Clients' writes would no longer share syncs, which a hard disk can least afford |
| Gateways keep to few groups for a while | Depends on the load | It gives up the even spread of writes |
| Sort a segment when a job or a compaction rewrites it | 95, but 15 for all that was never rewritten | An archive's data is mostly written once |
| **The same, and sort what clients wrote once, in the background** | 95 | It costs a read and a write of each new byte: about a seventh of what the clients' own seeks cost |

**Chosen.** On a hard disk the rewriter puts an output together in memory, sorted by origin and chunk id, so the halves of a split stay in one piece too. The store counts each
segment's descents in that order as it loads or appends, so nothing new is stored. Compaction rewrites a segment that has more than one for each MiB, with a scrub's share.
A source then reads neighbouring copies in one transfer, on any disk. A copy that the transfer does not give is read again alone, so only one function calls a copy damaged.

A sweep under an operator's limit does not sort, as thousands of those could each keep 64 MiB for hours. Flash does not sort either: it gains nothing.

## The ceiling

It stood for a real cost. A byte that crosses the network takes several times a sweep's CPU, on the threads that serve clients, and the pace blamed lag on the background only above 140 MB/s a core.
Now such a byte counts four times towards that mark. So below about the old ceiling nothing changes, and above it lag cuts the rate.
While a node is being evicted, each open job raises the rebuild's share by what this disk holds of its tenant, over the time to half its deadline.

## Measured

ba972fe2 and 0916303c in turns, on 32 quiet cores, without LTO. The sorting acts only in the first three rows, and the ceiling only in the others, since the model has no clients.

| | Before | After |
|---|---|---|
| Nine model hard disks, 32 KiB objects: the sweep, MB/s | 17.6, 22.8, 21.9 | 20.4, 19.8, 20.2 |
| The rebuild of one, seconds | 12, 11, 11 | 4, 4, 5 |
| Its busiest source, MB/s | 3.0, 2.4, 2.1 | 7.5, 8.4, 8.4 |
| `bench/rebuild`, seconds | 9.7, 14.3, 11.1 | 6.7, 6.0, 6.1 |
| Clients' p99 before it, ms | 12, 48, 13 | 13, 32, 15 |
| In its first five seconds, ms | 18, 84, 11 | 94, 47, 37 |

**The aim of half a sweep's rate is missed on that model: it has 0.37 to 0.42.** Its segments are an eighth of the usual size, and the seconds include control's steps and the closing survey. That share was not measured apart.

**The quicker rebuild costs clients something.** Their p99 was higher in two pairs of three. All six nodes shared one disk, whose queue none of them sees whole. It has not run on separate machines.

## One scan for many departures

Each departing node has a survey of the whole catalog, so a lost zone made fifty scans.

| Option | Why not |
|---|---|
| Control keeps one survey for all | One lacking chunk would hold back every departure, and old logs would need the old rule beside it |
| **A range's leader shares the scan** | |

A range runs one such scan at a time, and all surveys that wait join the next. Each takes the shortfalls in its own groups, and goes on alone.
In the test, fifty surveys over 200 chunks asked the witnesses fewer than 800 questions.
