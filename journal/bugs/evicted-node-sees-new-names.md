# A node that was being evicted saw new names

Found by reading the fix for [a node that is being evicted](evicted-node-gets-new-keys.md). It has no script.

**How it showed.** After `node evict` the node stayed a voter of each range until a successor had caught up, and got every new entry. The catalog also answered its reads, and gateways sent it theirs.

**Fix.** Each leader drops a barred replica at once, if three voters remain and all of them take entries. A barred voter that stays gives up the lead and keeps its vote, but gets no entries and no snapshot, unless the others have kept an entry waiting for a second (`raft/core/barring.rs`).
Gateways ask it nothing unless it leads, and its own reads and writes are refused.
The removal of a damaged replica asks the same question as the drop, which used to take a dead voter of a quiet range for a current one.

**What failed on the way.** Ranges of three at first dropped it too. In the simulation one then lost a disk and with it its majority, and another stood still while one node was cut off. A voter that is only behind can catch up in both cases.

**Merges,** suspected by reading and then shown. A merge's offer has all of a range's rows, and went to any voter of its neighbour. A barred one now gets it only if no other is up.
`a_merge_offers_no_rows_to_a_barred_voter` failed in 20 runs of 20 without that, and in none of 200 with it.

**Cost.** A range has one current copy fewer while it moves, as if the node had died. If it then needs the barred voter, writes wait for a second and for that voter's backlog. Each append, and each tick of a leader, looks the voters up in the view.

**The second fix.** A range that had no majority without the barred voter still sent it all that it had missed, as the only other choice is to stop. But whoever holds that node needs only to take one other down.
So the choice is now the operator's, and the default is to stop. The fallback and `core/barring.rs` are gone, and gateways and merges pass over a barred leader too.
`node evict` and `status` name the ranges that wait, their tenants and the nodes to start. `node evict NAME --share-names` makes the node an ordinary follower until its ranges have moved, and a plain `node evict` takes that back.
Sending it only entries without names would not do: a follower must have every entry before them.

A barred voter also counted among those that can stand in for a full one, so the full one was paused and the range stood still. It no longer counts.

`status` judges by nodes that are down or have another disk. A range that waits because a voter is full, or is cut off from its leader only, shows as failing requests and as an eviction that waits.

`a_barred_voter_gets_no_entry_while_another_is_away` was an expected failure, and passes. Three tests asserted the fallback, and now order it:
`a_full_leader_passes_over_barred_voters_and_refuses_data_if_only_those_are_left`, `a_barred_voter_stays_while_its_range_needs_it`, and `a_barred_voter_catches_up_only_while_another_is_away`, which became `a_barred_voter_catches_up_only_while_an_operator_shares_names_with_it`.
`test_a_node_of_four_that_is_being_evicted_gets_no_new_names` wrote to a range at random, which half the time now waits. It takes a tenant that `status` does not name.
`an_eviction_says_which_ranges_wait_and_its_advice_ends_the_wait` follows the advice on real processes.

**Tests of the first fix.** `a_barred_voter_is_dropped_before_its_successor_has_caught_up`, `a_barred_voter_that_must_stay_gets_no_entry_and_no_snapshot`, `a_barred_voter_catches_up_only_while_another_is_away`, `a_barred_voter_is_asked_nothing_by_gateways` and `a_barred_node_reads_no_name`, and on real processes `test_a_node_of_four_that_is_being_evicted_gets_no_new_names`.
The second to fourth were seen to fail with the fix switched off.
