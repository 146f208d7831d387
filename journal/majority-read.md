# A lookup from the first majority

**Problem.** On 150 machines a lookup took 15 ms at the median and 60 at p99, and was the longest stage in 56% of the slowest GETs. It went to the leader, which then called two followers: two round trips, and one machine
with no substitute. The [pair read](pair-read.md) had one round trip, but was unsound under faults that its model left out.

**Chosen.** The gateway asks three of five voters at once. One gives the answer and says how far it has applied. All three say where their logs last changed that name, from a table of 512 hashed slots.
The answer counts if a majority has nothing later, or if it is a leader's and a majority has seen no later term. A late voter is replaced by the next, the leader too. After 700 ms, or once every voter has been tried, the lookup goes the old way,
as listings and clusters of format 4 always do.

## The model

An earlier exhaustive model had one-step elections and recoveries, and no copies, abandonment or restart proof. Writing those again in the abstract would have checked my idea of them. So the reader was put into the recovery model, which already runs
their real decisions: `raft/core/recovery/model/reads.rs`. It is seeded, not exhaustive. The reader keeps every reply since the key last changed, from originals and copies alike, and gives choices of them to the real `Source::is_current`.
Each of 20 parts, taken out, gives a wrong answer. With all of them, 150,000 seeds gave none; two thirds of those have storage nodes, and so a reader.

Merges and bucket changes are only kinds of entry there. A rebuild is checked as if it happened at each step. A relay is a reader, with its two ways to go wrong: joining a call that has left, and an older view.
A restore of control is not modelled. It leaves the ranges' logs alone and restarts every node.

Thinking those cases through added four rules to the earlier design:

| Rule | Without it |
|---|---|
| A vouch names the starts that its voter knows, and a replaced start does not count | A copy acknowledges a write, and its original vouches that there was none |
| A voter counts only if its log has the last change of voters | A voter that joined after the copy has never heard of it, and forms a majority with the original. 20,000 seeds missed this, so it has a scripted case |
| Entries are compared by term and index | After an abandonment, a lost entry and its replacement share an index |
| After a revocation, logs alone count only in the term of a leader that has stored the fence | A leader freezes with a delete that names no job. Followers show the version after the revocation, the leader wakes and commits, and the version is [on no list](bugs/exposure-forgets-held-up-delete.md). No answer is stale, so a check of linearizability would never see it |

Letting a restart proof stand in for the recovery gave no wrong answer in 20,000 seeds. The code does not use that, since it would save one round trip after a crash.
The first run failed on seed 3800, with key voters, [whose numbers can fall](bugs/key-voters-start-numbers-can-fall.md). So they never vouch.

## Just-written names

A follower hears of a commit with the next append, and applies it up to 500 ms later.

| Option | Why not |
|---|---|
| Announce each commit | Four more calls for each write |
| A follower asks the leader when it must | The leader is the one that is stalled, and a hot key would keep four calls under way |
| Count a majority's copies of an entry as its commit | It takes a second round trip, and a gateway would have to be cleared like a leader |
| **Callers carry the leader's last commit to the followers** | Chosen. It costs no call, and a writer reads its own write without the leader. The same notice carries the fence |

A follower applies at once when it is asked for an answer. A name whose write is under way still needs the leader, in one round trip: nobody else can know whether that write was acknowledged.

## Ways to ask

`bench/crowd reference`: 150 stalling machines in simulated time, seed 1, one run each, with the same stalls and arrivals. Commit 84e788c3 had every variant, and [is lost](lost-commits.md). Times are in ms.
The leader's round is measured without its former gap, which had given 14 and 67 at 658 calls, before commits went to all four followers.

| | Read p50, p99 | Just-written p99 | Write p99 | Calls a second, a node |
|---|---|---|---|---|
| The leader's round | 12, 63 | 54 | 58 | 792 |
| **Three at once, the leader among them, and a hedge at the 90th percentile** | **7, 49** | 52 | 76 | 874 |
| The same two with seed 2 | 12, 66 and 7, 47 | 56 and 56 | 63 and 82 | |
| Four at once | 6, 65 | 62 | 118 | 1,142 |
| Any three | 8, 59 | 67 | 77 | 908 |
| No hedge before 15 ms; 30 ms; 250 ms | 7, 48; 7, 47; 7, 61 | 48; 56; 60 | 77; 73; 66 | 869; 854; 839 |
| Calm machines vouch first, with perfect knowledge | 7, 47 | 51 | 78 | 874 |
| A peer that was late in the last 400 ms goes last; the leader too | 7, 46; 7, 46 | 48; 52 | 72; 71 | 875; 879 |

On 30 machines, asking all five gave a p99 of 83, against 52 for four and 37 for three.

| Other loads: the leader's round, then the majority | Read p99 | Just-written p99 | Write p99 |
|---|---|---|---|
| Uniform keys | 62, 46 | 55, 50 | 59, 78 |
| 240 overwrites a second of the hottest key, and a fifth of reads just written | 63, 57 | 57, 52 | 60, 86 |
| The hottest leader and another node freeze | 136, 49 | 59, 53 | 65, 81 |
| A call costs 50 µs at each end, not 150 | 54, 34 | 54, 37 | 51, 54 |

**The price is the writes' tail, where CPU is short.** A machine in a rough spell runs a third of the time, and its messages queue. I take the cause to be that a leader passes over such a follower at once, for all readers, while 150 gateways each find out for themselves.
With cheaper calls the loss nearly goes, and four at once is then best (29 ms). Real machines must say which they are like.

**Wrong guesses.** I expected four at once to win, and calm voters to matter. More calls lengthen the very queues that make the tail, and calm machines have rough spells too. Remembering lateness gained 2 ms, and nothing with cheap calls, so it went.

## The rival

The leader gives an unconfirmed answer, and the gateway fetches the chunk while the leader confirms. A call has one reply, so the guess is a second call. It was built in the catalog's client and driven by the model, whose chunk is a hedged call without bytes. It never went into the gateway.

| A whole read: p50, p99, and write p99 | 150 µs a call | 50 µs | Calls |
|---|---|---|---|
| The leader's round, then the chunk | 18, 87, 69 | 18, 69, 54 | 1,026 |
| The rival | 14, 136, 89 | 13, 63, 56 | 1,247 |
| **The majority, then the chunk** | 13, 89, 98 | 13, 52, 57 | 1,101 |

Were its guess free, the rival could at best match the leader's lookup alone: 63 and 54 ms. That would beat the majority where calls are dear. But it waits out every stall of the leader, does nothing for a HEAD, and would audit reads that are never served.
Its first runs were unfair: the meter counted each read twice, and ranges split.

## CPU

**The aim of 70% of the release's CPU for a read is missed.** With no clock and two failures a read must hear from three nodes, so it takes three calls where the leader's round took 2.7 without its gap.
Real processes of a development build on a very busy machine, 4 KiB GETs, three runs in turns, µs of CPU a read:

| | The leader's round | The majority |
|---|---|---|
| 12 nodes at the reference rate | 817, 970, 805 | 1,044, 732, 922 |
| 5 nodes at the reference rate | 1,144, 1,260, 1,237 | 1,325, 1,273, 1,064 |
| 5 nodes, 32 connections | 457, 613, 687 | 376, 472, 490 |

In a profile, functions of the catalog and Raft were 4% of it all. What is left to gain is the cost of any call.

## The gap between confirmations

It is gone, with the limit of one call of confirmations to a peer. `groups_with_the_same_followers_share_their_calls` allowed a read 11 ms to save calls. Its successor allows 2 ms, and as many calls as groups with their own followers make.

## Tests

`tests/rule-removal/run` takes 21 parts out of the real code, and each one's test fails. The split's test at first passed without its rule: the gateway's write went astray into the parent's log, and marked the name there.
With the marks of names taken out, the simulation of whole nodes found an old answer at seed 2.
