# When ranges split, who leads them, and what it costs

All figures are from one 32-core machine that other builds kept at a load average of 70 to 200. They compare
versions and show behaviour. **The latencies say little about Keyfall**, and the target of p99 under 50 ms at 8,000
writes and 30,000 reads a second was not shown here. [Surges and stalls](catalog-surges.md) has the later runs.

## Splitting by load

**Problem.** One tenant's requests must spread over 150 nodes within a minute, without splitting for ever under
ascending names or one hot key.

A leader samples its requests each second. It picks a cut from one window, and splits only if the cut also gives each
half a fifth of the load in the next two. Ascending names have passed any cut by then, so they split by size alone:
at the tail, which leaves a full cold range and a tiny hot one.

| Split when the range has | On five nodes, 7,500 reads and 2,000 writes a second |
|---|---|
| Over 400 requests a second, and its node leads under three busy ranges | 16 splits and about two handovers a second. A new leader's load read as zero, so others gave it more |
| **Over 300, and twice what half of its other voters lead**; nothing is handed to a node with an unmeasured range | 4 splits, 8 handovers in 35 s; nodes led 1,313 to 2,351 a second |

On 20 nodes at 4,000 reads and 1,100 writes a second, one range became 17 in 18 s and then stayed so. Sixteen nodes led
131 to 424 requests a second, three none, and the tail's leader 1,120.

That run showed ranges moving back and forth, up to six moves for one. I suspected control's placement, but a new leader was
asking with voters from before the move that had elected it. It now passes a read barrier first. The 20-node run was
not repeated after that.

## Load that cannot be split

A hot key or a hot tail stays in one range, and with 150 gateways none has enough requests to batch. Above 1,000 a
second, in clusters of over 15 nodes, the leader asks gateways to go to any voter. Followers serve reads after one
shared call to the leader, and pass writes on in batches. The gain on small machines is reasoned, not measured.

Reads that skip the leader's own round, with the gateway asking a quorum itself, would save a hop but not a call. They
were not built.

## Hedges

A client never waits out a slow replica: it asks another, which also makes that one check on the leader. With leaders
killed or cut off, the slowest write with its read took 0.68 to 0.93 s in five runs on the in-memory network.

Two things were wrong at first. A call whose reply was lost was not sent to the same leader again for 4 s. And a fixed
40 ms hedge multiplied the calls to a leader that was only slow, so the wait now follows its latency and doubles.

## fjall's defaults

| Seen | Cause | Change |
|---|---|---|
| 60,000 writes took 3 s; the next 540,000 had not ended after 2 minutes. 60% of CPU in reading and hashing | A table's whole filter does not fit a shard of a 32 MiB cache, so each lookup read it again | Partitioned filters and indexes: 60 s |
| A worker in the profile, sending itself messages | With two workers, the first spins while the second compacts | One worker |
| Read in its source | It syncs under the locks that commits and reads take | The journal is written back outside them; lookups leave the async threads during flushes |

## Size

Three nodes in one process, dev profile, ascending names, one run each:

| Objects | Ranges | A page of 1,000, p50 | A lookup, p50 | Survey |
|---|---|---|---|---|
| 60,000 | 1 | 2.7 ms | 39 µs | 0.28 s |
| 600,000 | 3 | 3.0 ms | 130 µs | 3.3 s |
| 6,000,000 | 22 | 6.9 ms | 200 µs | 17.6 s |

Pages were drawn at random, so at 60,000 they came from memory and at 6 million from compressed tables. A page reads
the same rows at any size, but did not cost the same. Surveys then scanned on one thread a node; they now take up to
half the cores. At 6 million a node's files took 873 MB, it reopened in 2.5 s, and the process held 876 MB in all.

## The full rate

Five nodes, release build, 1 KiB objects, `keyfall bench run --keys hot --write-to sequential`:

| Offered reads, writes | Version | Read p99 | Write p99 | Refused by the load tool's cap |
|---|---|---|---|---|
| 7,500, 2,000 | Before the write-back | 401 ms | 385 ms | 167 |
| 7,500, 2,000 | After | 76 ms | 119 ms | 0 |
| 30,000, 8,000 | Before | 393 ms | 590 ms | 0.2% |
| 30,000, 8,000 | After | Among the errors | Among the errors | 2.4% |

No answer was wrong. The storage nodes used 10 to 12 cores at the full rate, gateways included. The machine's load
differed between runs by more than the versions may have.
