# A follower reads in one round trip

**Problem.** With 32 connections, a 4 KiB GET's rate is set by its chain of hops: gateway, leader, two followers, and back.
In a cluster of up to five nodes every gateway holds a replica of every range, and did not use it.

**Chosen.** A follower asks the leader for its commit index and, at the same time, enough other voters whether they have
seen a later term. It counts itself, under the same rule 11 checks that it would apply to the leader's own question. Both
answers need only be later than the read's start, so their order does not matter; they must agree on the term and the
members. If they do not, or the other voters are slow, the leader is asked to confirm in the usual way.

A gateway does this for a range that it has not written to for a second. Under writes a follower is up to 100 ms behind, and
each read would force an append. Reads that a hot range spreads over its followers take the same path.

| Five storage nodes on 12 cores, 4 KiB GETs, three runs on a quiet machine | Requests a second | CPU a request |
|---|---|---|
| c9426a7: through the leader | 25,291 / 24,822 / 23,901 | 321 / 329 / 335 us |
| a95376d: at the gateway's replica, with other changes | 25,091 / 23,858 / 22,899 | 365 / 385 / 402 us |

**Wrong guess.** I expected a third more. The load had split the bucket into eight ranges, so each of 40 pairs of gateway and
range ran its own rounds, at 1.6 calls a GET. The hop that was saved had also been where reads were gathered. The gain is
in three-node clusters, where a read is one call: 24,019 / 29,211 / 24,039 GETs a second on c9426a7, and 37,340 / 33,981 / 36,279 on
e0715f7, which also has a new allocator and build.

## Cheaper calls

Six clusters at once on the same 12 cores of a busy machine, one run, so that they share its noise. CPU a request, in us:

| Change | Peak GET, 4 KiB | Peak PUT, 4 KiB | Reads at the reference rate | Kept |
|---|---|---|---|---|
| None | 617 | 1,991 | 1,647 | |
| Reads go to the leader | 622 | 2,091 | 1,679 | |
| One call of confirmations under way for each peer, not three | 616 | 1,954 | 1,619 | No: one slow group would hold up the rest |
| That, and a lone message skips the queue's task | 684 | 1,731 | 1,541 | For appends and a leader's rounds |
| That first change, and a small frame is written by its sender, not by the connection's task | 642 | 1,877 | 1,540 | No |
| All three | 688 | 1,942 | 1,557 | No |

The runs of writes at the reference rate filled the disk, and have no figure.

**Weighed, not built.** Letting an append stand in for a read's confirmation would save about 44 of a real node's 900 calls a
second. Asking any two voters for the end of their logs needs no leader, and would let all ranges share two calls, but works
only while a range has no write under way.
