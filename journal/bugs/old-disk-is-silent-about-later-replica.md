# Control had no leader though every voter ran

Found by the simulation, in seed 5000203 of 050d544. It has no script.

**How it showed.** A key voter started without its disk and then with it, so it left Raft and joined again as a new replica of the same incarnation. It then came back on an image from before that,
just after a second voter had crashed. That one waited for the new replica for good, and all service ended.

**Cause.** A node said that a replica was lost only if it had none of that group, or another incarnation. With an earlier replica it said nothing.
A storage node makes the later one when it is asked, but a key node makes none until control has confirmed its disk, which needs a leader.

**Fix.** A replica is also lost if the one that the node has is an earlier one. An empty disk gave that answer already.

**Cost.** None that was seen.

**Test.** `crashed_voters_come_back_beside_a_disk_from_before_its_node_left_and_joined_again` had no leader before the fix, and passes with it.
