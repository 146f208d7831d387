# A node that was being evicted saw new names

Open for ranges of three voters. Found by reading the fix for [a node that is being evicted](evicted-node-gets-new-keys.md).

**How it showed.** After `node evict` the node stayed a voter of each range until a successor had caught up, and got every new entry. The catalog also answered its reads.

**Fix.** Each leader drops a barred replica at once, if three voters remain and all of them take entries. Reads and writes of a barred caller are refused.
The removal of a damaged replica asks the same question, which used to take a dead voter of a quiet range for a current one.

**Not taken.** Keeping the voter and withholding entries until a commit stalls. It would still be a member, and could be elected.

**What failed on the way.** Ranges of three at first dropped it too. In the simulation one then lost a disk and with it its majority, and another stood still while one node was cut off.

**Cost.** A range has one voter fewer while it moves, as if the node had died.

**Left.** A range of three keeps the barred voter until its successor has caught up. So does one with another voter down, since it may have no majority without it.
`test_a_node_of_four_that_is_being_evicted_gets_no_new_names` is expected to fail.

**Tests.** `a_barred_voter_is_dropped_before_its_successor_has_caught_up`, `a_barred_voter_stays_while_its_range_needs_it` and `a_barred_node_reads_no_name`.
The first and the last were seen to fail with the fix switched off.
