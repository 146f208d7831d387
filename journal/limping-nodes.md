# Peers say who limps

**Problem.** A node judged its own health, and any progress satisfied it. One of 15 that ran for 50 ms in every 200 kept its leaderships, and p99 at the other nodes went from 5 to 143 ms for good
(`large-limping_node_keeps_leading`). This reverses the choice in [sick nodes](sick-nodes.md) that only a node speaks for itself. Its own word still counts.

## Options

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Evidence | Probes, which need no disk and no third node. One a second has 10,000 bytes | Real calls: an avoided node gets none, so its mark would flap, and a commit's wait is mostly its followers' |
| Who probes | Five watchers for each node, on a ring that mixes the zones | Everybody: a million pairs at 1,000 nodes. Control: its links are not the ones that clients use |
| The figure | The longest wait of each second, and the median of eight seconds | The share of late probes: one stall of a second passes any useful bar |
| A watcher's own stalls | Its probes leave together, and the quickest one's wait is taken off all | A timer of its own sees no stall of its link |
| A cut from a few peers | Each node names up to three peers that fail its real calls | Watchers alone: one or two of five would see it |
| Where reports go | With the renewal's load, which is not logged | In the standing: every renewal's entry would grow |
| Marks | Limping, within seconds; and today's sick, after 30 s without an excuse | One mark: it is either too slow to help or too quick to evict |
| Hangs outside the stamped volumes | The age of the oldest read, write or sync of the process | More stamps: they miss reads, and write to volumes that may be full |

**Cost,** computed. A node sends 25 probes a second, and five more for each key node that it watches, at any size. Its report is about 40 bytes. The view changes only with a mark.

**What excuses a node** is in `planner/limping/symptoms.rs`. Two of those rules came from sums. With three zones and random watchers, a fifth of the nodes would have three of five watchers in one other zone,
so a cut between two zones would have evicted them: hence the ring, and the rule about one zone's complaints. And a weak machine under even load stands out as a broken one does: hence the excuse for work.
The price is that a limping node with many clients of its own is never evicted, unless a load balancer heeds its `/readyz`.

## On real processes

Twelve nodes of a debug build on a busy machine, 260 requests a second, `evict_after` 20 s, one run each. A job began 15 s after the fault. No request failed, and no answer was wrong.

| Fault | Led nothing after | p99 in the first and third 10 s, ms | Job |
|---|---|---|---|
| A fifth of its packets lost | 5.0 s | 24, 11 | Ended in 1 s |
| A twentieth lost | **24 s,** and the mark came and went | 119, 49 | 1 s |
| Packets over 4,000 bytes lost | 5.8 s | 3,277, 15 | 43 s, by its eviction |
| It takes no calls | 4.3 s | 377, 16 | 1 s |
| It makes no calls | 2.5 s | 868, 29 | 3 s |
| Cut from four peers | 4.7 s | 16, 23 | 1 s |
| Syncs take 300 ms | Not noted | 98, 19 | 6 s |
| Control's leader loses a fifth | 4.3 s | 6, 13 | 2 s |
| Reads of segments give `EIO` | It was not marked | 29, 20 | 3 s |

Three more ran at a load average of 140, so their latencies say nothing. A hung `control/` was named after 5.5 s, hung reads after 5.7 s, and hung rows after 9.6 s. In two of these runs a sound node was marked as limping near the end, and it was not sick when they ended.
With hung reads the job had not ended after 55 s. That led to the [fix of fills](bugs/half-working-nodes-hold-jobs.md), and the run was not repeated.

## A twentieth of the packets

A tenth of such a node's probes wait for TCP to send a packet again. That is 41% of the seconds, and the median needs half of them, so the mark was a matter of luck.

Watchers now also count the separate waits of 100 ms or more in the same eight seconds. Three at most watchers bring the mark, and two keep it. It never makes a node sick, since three short pauses look the same.

| Option | Why not |
|---|---|
| A lower quantile of the same waits | One stall of two seconds would count |
| Counting such stalls as a wait of 60 ms | Where all nodes stall now and then, that raises the median, which excuses a node that answers nobody |

Six idle nodes, one of which lost 5% of the packets to and from its port for calls, at a load average of about 300:

| Build | Runs | Marked after | The mark lasted for 40 s |
|---|---|---|---|
| Before | 4 | 8, 8 and 12 s, and once not in 20 s | In one run |
| After | 8 | 5 to 10 s | In all |

The loss is random, so that run is not among the tests. `a_node_that_loses_a_few_packets_is_relieved_and_never_sick` and `each_lost_packet_is_a_long_stall_and_a_pause_is_only_one` have the two halves.

## Wrong guesses

- I left out every watcher that complained of most peers. Under load that is all of them, so nobody was relieved. The bar is now relative too.
- A leader that cannot call out found no successor, and kept its idle ranges, since its followers' probes still reached it. It now asks for a quorum, and steps down.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `storage_nodes_that_cannot_reach_the_leader_start_and_report_through_other_voters` | Probes of all voters are lost too | Such a leader now hands over, and the test is about one that stays |
| `a_node_that_is_being_evicted_forgets_its_keys_and_gets_no_new_data` | It bars a member that the range can spare | It failed for 14 of 25 other scenario seeds before this work, when the range lost its majority. It now passes all 25 |
| The simulation's damaged file | A deleted superblock of `control/` or `audit/` becomes an empty file | The node rightly refuses to start until the operator does that |
| The simulation's last job | The operator resumes no node meanwhile | That undid each eviction every 2 s, and the job must end unaided |
