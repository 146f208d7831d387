# A read in one round trip

**Problem.** On 150 aged machines a node made 721 calls a second for metadata, 426 of them Raft's, and a read's p50 was 22 ms. Each lookup went to the leader and then to two followers.
With no clock and two failures a read must hear from three nodes, but they need not be voters: the leader, the gateway itself and a fixed partner will do, if a new leader first makes sure that one of them knows.

| Option | Why not |
|---|---|
| A lease | Trusts clocks |
| The gateway asks three voters at once | One round trip, but as many calls as today |
| A notice against the silent leader, in the view; leaders close their permits while a whole pair is silent | Needs a history of partners for each node, a serial, notices, and a rule for closing |
| **One pairing for the whole cluster, which is replaced whole** | Chosen. An answer counts only if all three nodes are in the same pairing, so ending it is the only notice. A dead pair matters only to permits from before its death. Each change costs every range one entry |

**The log enforces the wait.** A gate in the leader's code can be passed in one term by an order that lands in a later one. So the state machine refuses every entry whose term is not the permit's,
until that term's leader replaces it. A replica serves no read either while its term is not the permit's. That covers followers, and Raft needed only two small accessors.

**A split or a freeze suspends the permit,** since the rows' next range takes writes without asking. The next permit is behind it in the log, however the proposal ended.

## What it gains

`cargo run -p keyfall-catalog --example calls -- 20 2.4 [pairs]`: the real catalog and Raft in simulated time, at the reference load, with 1 to 2 ms each way. One run each.

| Calls a second, a node | By quorum | In pairs |
|---|---|---|
| Raft | 475 | 173 |
| To the partner | | 111 |
| Reads and writes, to leaders | 265 | 265 |
| All | 742 | 553 |

A tenth of those reads still go by quorum, as the gateway or its partner leads the range. On 150 nodes that is 1.3%. Calls to the partner are up to 8 ms apart, which a GET spends on its chunk.

A count on ten real processes showed nothing, because the machine was overloaded and a third of the requests failed. But it showed that the partner was hardly asked. I had made gateways avoid a partner that had
just refused a call, which turns the saving off when it is needed most. Now only silence or control's mark does.

## Real machines

20 aged machines of two cores, a plain release build, and a setting that was switched every 30 s. The bar was a fifth off the read p99.

| | By quorum | In pairs |
|---|---|---|
| Read p99 at three quarters of the reference load, ms | 121, 113, 102, 88 | 123, 72, 76, 80 |
| Its median; read p50 | 108; 23 | 78; 15 |
| Write p99 | 135, 131, 113, 100 | 172, 98, 102, 111 |
| Read p99 at 0.9 of the load | 254, with 71 refusals | 139 |
| At the full load | Over 1% refused | 213, with 57 refusals |
| Calls a second for metadata: at three quarters; at the full load | 550; 675 | 462; 605 |
| The node's cores, at three quarters | 0.59 | 0.56 |

So pairs won, and the setting went. Commit 29f8560 has both. The quorum read itself stays, for small clusters, spread ranges and late partners.

## Calls that were left alone

With pairs, a large cluster's node makes about 118 first appends a second, 10 lazy ones and 5 probes (arithmetic). A commit needs those two appends, no commit index travels by itself, and leaders send no heartbeats.
Later probes could save 1% of the calls, and would slow a failover.

## Failover

On ten processes, at 250 requests a second, the longest request took 967 ms when the node that led most was frozen, and 205 ms when it was killed. In the simulation, a leader and the reader's partner
that freeze together cost 800 ms.

## Checks

| Test | Covers |
|---|---|
| `catalog/tests/pair_read.rs` | Every order of events over the real `Shape::admits` and `Pairing::holdout`, up to three terms, three pairings or four entries: 860,000 states. Each of eleven parts, taken out, gives an old answer |
| `rule_13_no_leader_that_answers_alone_gives_a_stale_answer` | Real replicas that split, move, restart and are cut off, while readers ask all of them |
| The scenarios in `pair_reads.rs`, and every seed with five or more storage nodes | Whole nodes and real control |

The model's first version had the read's own steps, and did not end. Whatever happens during a read could as well happen before it, so a read is now a property of a state.

**Left to an operator's order.** An eviction, a rebuild of ranges and a restore of control each stand in for the word of a pair that is down. A stale read then needs the leader and both of the pair to have been frozen, with
their clocks, through that order.

**Two processes with one identity.** Found by reading. A replacement said that a leader no longer led, though that process might run on, cut off: one fault was then enough for an old answer. A permit now names
its holder's incarnation, and only a node on that disk may answer for it. Naming the start would be stricter, but after a power cut every range would then wait for one node of every pair, so two dead nodes could stop them all.
A replacement's acknowledgement still counts for a gateway or partner. That takes three nodes cut off at once, and the promises state it.
