# A node that was cut off came back as settled

Found by the simulation, once a new timer had shifted it.

**How it showed.** `a_node_that_was_cut_off_is_settled_only_once_it_has_what_it_missed` failed in 7 of 30 seeds, also without that timer.

**Cause.** A renewal carries the node's standing from when it was begun, and was tried for a whole lease. So one from before the lease ended could arrive after the node had missed writes.

**Fix.** A renewal is given up when the lease that it began under ends, and the next starts at once.

**Cost.** A renewal that is still under way at that moment is sent again.

**Test.** That scenario. It failed in 8 of 30 seeds just before the fix, its own among them, and in none of 60 with it. `a_renewal_from_before_its_lease_ended_does_not_make_a_node_settled` tries outages of twelve lengths.
With the fix switched off, that one failed in only 5 of 13 seeds, and not in its own.

**A second way,** found by writing a test that forces the order. A renewal that waited for its disk until the lease had ended was still sent once, before its timeout was looked at. It is now dropped.
`a_renewal_that_waited_for_the_disk_beyond_its_lease_does_not_make_a_node_settled` fails in four seeds of four with either fix switched off, and passes with both.

**A third way,** suspected by reading and then shown. A renewal that had left in time, and that the network delivered only after the lease, made the node up and settled.
Control's leader now notes the view's revision whenever a renewal finds its node down. Until the node renews with that view or a later one, it counts as not having compared its groups.
A sound node loses nothing by that, since it cannot use its new lease without that view. To doubt only the first renewal would not do: a node tries several within its lease, and all may arrive.
`renewals_that_the_network_delivers_after_their_lease_do_not_make_a_node_settled` fails without the fix and passes with it.

**Left,** by reading. The note is in the leader's memory, so a second late renewal counts if it reaches a new leader. So does one that arrives while the lease's end is being committed. Either lasts until the node's next renewal, or for three fifths of a lease.
To close that, a logged renewal would have to do something else, which takes a new format.
