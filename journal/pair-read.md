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

**Failover.** On those ten processes, at 250 requests a second, the longest request took 967 ms when the node that led most was frozen, and 205 ms when it was killed. In the simulation, a leader and the reader's partner
that freeze together cost 800 ms.

## Checks

| Test | Covers |
|---|---|
| `catalog/tests/pair_read.rs` | Every order of events over the real `Shape::admits` and `Pairing::holdout`, up to three terms, three pairings or four entries: 860,000 states. Each of eleven parts, taken out, gives an old answer |
| `rule_13_no_leader_that_answers_alone_gives_a_stale_answer` | Real replicas that split, move, restart and are cut off, while readers ask all of them |
| The scenarios in `pair_reads.rs`, and half of the seeds | Whole nodes and real control |

The model's first version had the read's own steps, and did not end. Whatever happens during a read could as well happen before it, so a read is now a property of a state.

**Left to an operator's order.** An eviction, a rebuild of ranges and a restore of control each stand in for the word of a pair that is down. A stale read then needs the leader and both of the pair to have been frozen, with
their clocks, through that order.

**Two processes with one identity.** Found by reading, and not tested, since the network in memory has one process for each node. A replacement answers `AwaitDeposed` for a leader that still runs, cut off,
and its acknowledgement of a later pairing counts for a gateway or partner that does. A read through the old process can then be old, which a read by quorum cannot. To mend it, permits and pairings must name
starts, and a start's word must count for an earlier one only once that is known to have ended. Until then the promises state the limit, and it is a second reason why the setting is off.
