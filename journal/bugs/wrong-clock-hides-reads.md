# One slow clock made reads after a leak `read: false`

Script: `repro/open/history-slow_clock_hides_reads_after_a_leak`.

**Found by** a model-run check of a recorded load.

**How it showed.** Objects that were downloaded through a node whose clock was five minutes behind were marked as unread, and `access-log --since` had neither them nor a gap.

**Cause.** Each gateway dated its records by its own wall clock, and a search compared those dates with the time of the leak.

**Fix.** Leases already carried the time on which most storage nodes agree, for the check of `wrong-clock`. `Member::common_clock` follows it wherever the node's own clock contradicts it, and dates every record and batch.
That time is a little old when it arrives, so a corrected date gets a second more, and a clock counts as fast only from 30 s. A stream's first batch waits for the first lease.

**Rejected.** The highest of all clocks would let one fast leader date every record in the future. The steady clock stays ahead for good after a founding under fast clocks. A margin of 15 minutes in the search would turn many true answers into null.

**Most storage nodes behind.** The clock of control's leader then contradicts theirs, and the least time decides: if it too is ahead of them, a gateway follows the leader.

**A wrong leader.** Ahead, it dated the revocation after the first reads. Behind, it ended a dead gateway's gap too early. Control now logs how far the least time is behind the storage nodes' median, so its state knows their time under any leader. That bounds both dates.
A leader that is up to 2 s ahead is not corrected, so gateways follow one that is up to 4 s ahead.

**All clocks behind, and then set.** Control's leader notes each step of 30 s or more that most storage nodes take. A step ahead may be a correction or a fault, and nothing can tell which.
So for a leak from before it, the search begins earlier by that step. A read that it finds only there makes `read` null for what is not known to be read. Marking such a read as true would be wrong after a fault.
Comparing the steady clock with the wall clocks was rejected: a power cut looks the same there, and would make most lists null.

**All clocks behind, and never set.** Nothing in the cluster knows the true time, but the operator's machine does, and sends it with each request. From format 7 an incident keeps how far the cluster was behind, if by over 2 s. The search begins earlier by that and 30 s, and a read that it finds only there makes `read` null.
A margin for every leak was rejected. With right clocks, a read just before the leak must stay `false`, and a busy tenant always has one.

**During the upgrade.** A model-run test found that format 6 took the operator's word for the time, though it cannot record the difference. With the cluster ten minutes behind, a leak that 0.3.0 refused as being in the future gave `read: false`. Format 6 refuses it again: `a_leak_far_ahead_of_the_cluster_is_refused_unless_the_difference_is_recorded`.

**From format 8** [stamps](../order-of-reads.md) replace the noted steps, which missed a correction of under 30 s, or one while control had no leader. Records from before keep only their dates.

**Cost.** One more lock and one more reading of a clock for each request.

**Test.** `test_a_read_through_a_node_with_a_wrong_clock_has_its_true_date`. Both cases fail on b3f03b15.
Also `test_a_clock_that_was_far_ahead_leaves_no_long_gap`, `test_a_read_counts_though_every_storage_nodes_clock_is_behind`, and the tests named `a_leader_whose_clock_is_...` in Python and in Rust.

`test_a_read_counts_though_every_clock_was_behind_since_the_founding` failed for a correction of 20 s until then.

**Clocks that are set in turn.** A model-run test found that the step was not noted if no majority of the storage nodes agreed for over 20 s. The leader's watch lapsed meanwhile, though it went on leading.
It now lapses only if the leader has taken no renewals for that long. `test_a_read_counts_though_the_clocks_are_set_in_turn` failed before that.
