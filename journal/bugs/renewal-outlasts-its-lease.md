# A node that was cut off came back as settled

Found by the simulation, once a new timer had shifted it.

**How it showed.** `d11_a_node_that_was_cut_off_is_settled_only_once_it_has_what_it_missed` failed in 7 of 30 seeds, also without that timer.

**Cause.** A renewal carries the node's standing from when it was begun, and was tried for a whole lease. So one from before the lease ended could arrive after the node had missed writes.

**Fix.** A renewal is given up when the lease that it began under ends, and the next starts at once.

**Cost.** A renewal that is still under way at that moment is sent again.

**Test.** That scenario. It failed in 8 of 30 seeds just before the fix, its own among them, and in none of 60 with it. `a_renewal_from_before_its_lease_ended_does_not_make_a_node_settled` tries outages of twelve lengths.
With the fix switched off, that one failed in only 5 of 13 seeds, and not in its own.

**A second way,** found by writing a test that forces the order. A renewal that waited for its disk until the lease had ended was still sent once, before its timeout was looked at. It is now dropped.
`a_renewal_that_waited_for_the_disk_beyond_its_lease_does_not_make_a_node_settled` fails in four seeds of four with either fix switched off, and passes with both.

**Left,** by reading: a renewal that has left in time, and that the network delivers only after the lease, counts until the node's next one arrives.
