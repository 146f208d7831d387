# Pacing by latency

**Problem.** Sweeps, compaction, scrubs and repair should take all that clients leave, on disks from 150 MiB/s to over
1 GB/s, without p99 passing 50 ms in any 10 seconds.

**Chosen.** One rate for the node. Every 100 ms a pure controller looks at p90 and p99 of this node's disk waits and of
its gateway's requests. It doubles the rate until one first passes its limit, then cuts by 15% (40% if far over) and
climbs by 3 to 10%. Blocks are sized to 4 ms at the current rate, so a slow disk has little queued ahead of a client.
The floor is 1.25 times what the deadlines need, and at least 8 MB/s. A deadline that is near or past counts as five
minutes away, or a late job would take the whole disk.

These figures are from models, not disks (`pace/model.rs`): the real pacer on a paused clock, a cap of 150 MiB/s each
way, and 400 requests/s of 133 KB on average.

| How the cap acts | Share of the spare capacity used | Worst 10-second p99 of disk waits |
|---|---|---|
| A steady queue | 94% | 17 ms |
| A budget for each 100 ms | 91% | 35 ms |
| A token bucket that stops for 100 ms when empty | 83% | 91 ms |
| The same, remembering the cliff | 84% | 54 ms in the first window, then 1 ms |

**What failed.** Cutting and climbing assumes that latency warns first. A bucket gives no warning, and the controller
met it again and again. Now two stalls within two seconds mark a cliff: the rate stays at 85% of it, and comes back up to
it over 20 s.

**Left as it is.** The first window on such a disk still misses, and the test exempts it. Marking a cliff at the first
stall should mend that, but then one chance stall would slow a healthy disk for half a minute.

**A known weakness.** The controller cannot tell who made clients slow. If they are slow for another reason, such as a
closed-loop benchmark, the background runs at its floor.
