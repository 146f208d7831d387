# Fewer Raft calls for lukewarm ranges

**Problem.** An aged node leads about seven ranges, each with 27 reads and 8 writes a second. At that rate a range's readers seldom meet, so each
read paid two calls. Its leader also renewed openraft's 250 ms lease before an eighth of the writes, and its spare followers got an append every
100 ms and probed whenever one was late. Twenty nodes on one machine made 780 Raft calls a second each.

**How it is counted.** `cargo test -p keyfall-raft --test groups calls:: -- --nocapture` runs one leader with those seven groups and Poisson
arrivals, in simulated time, with round trips of 2 ms and syncs that take no time. So it counts calls and waits, and says nothing about CPU. Its groups
either all have the same four followers, or each its own. Each row adds to the one above.

| Change | Calls a second: own followers | Shared followers | Shared: mean and p99 of a read, ms |
|---|---|---|---|
| Before | 646 | 626 | 3.2, 11 (the same with own followers) |
| No lease to renew; no rounds or gaps within a group | 636 | 602 | 2.1, 3 |
| Spare followers' appends every 500 ms | 751 | 638 | |
| The append says that it is lazy, and that follower probes only after 650 ms | 527 | 510 | |
| All groups' lazy appends leave at the same moments | 527 | 492 | |
| Confirmations to one peer leave 5 ms apart | 527 | 417 | 4.0, 7 |
| **8 ms apart** | **527** | **349** | 5.9, 10 |
| 10 ms apart | 527 | 315 | 7.0, 12 |

A write's p99 fell from 4 ms to 2, which is one round trip. With followers of their own, reads now take 2 ms at p99 too.

**The gap belongs to the peer, and only while readers overlap.** The old gap, within each group, delayed a quarter of the reads and saved almost nothing.
Spacing every peer's calls regardless would save 7 more calls a second with unshared followers, and take their p99 back to 10 ms. A lone sequential reader never waits.
The gap is still eight round trips at most, and none below 4 ms, so that a closed loop on a quick network is not throttled. On one machine there is then no gap, and sharing saves little.

**No lease.** Raising it to 600 ms would have delayed every failover by as much. No promise rested on it, and pre-votes already ask the leader whether it lives. So the lease is
endless, every vote overrides it as a handover does, and the pre-vote is this crate's own.

**Reads go by published state.** openraft's metrics lag its commits, and asking its core costs two hand-offs. The index is now raised before the machine is given an entry, and before a
commit is sent to anyone. The members are the committed ones, and a leader begins no change until the last is published. Each reader asks through `Net::ask_several`, and equal questions in one call are sent once.

**Batched applies.** A first follower applies after 32 entries or 500 ms. Over 320 lone writes it applied 12 times, not 321.

**A wrong guess.** I first let a follower infer from the rhythm of the calls whether it was a spare. After any pause all four took themselves for spares, and a killed leader was replaced
in 713 ms, not under 500.

**What the peer score cannot say.** Followers are ordered by `Net::score`. But a sound node's replica may be recovering, full or behind, so a group also remembers whose last call was late or refused.

**What is left.** Of the 527, reads are 378 and first appends 112. Only shared followers, larger ranges or another kind of read lower that.
