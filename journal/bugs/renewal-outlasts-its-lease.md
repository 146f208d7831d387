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

**A fourth way,** by reading. That note was in the leader's memory, so a second late renewal counted if it reached a new leader. So did one that arrived while the lease's end was being committed.
From format 5 the state machine keeps the note, and judges each renewal as it applies it. It also discounts one that is older than three fifths of a lease by the least time, which every renewal carries.
That covers a new leader that has yet to commit the lease's end. The least time was chosen over the steady clock because nodes count it through an election. A cluster of format 4 keeps the leader's note.

`no_renewal_from_before_a_lease_ended_shows_its_node_as_settled` fails in its first case without the note, and in its second without the age.

**A fifth way.** A node that was cut off just after a timely renewal showed as settled for three fifths of a lease, and no rule about renewals changes that.
So a listing of the nodes now pings each. One that neither answers within a second nor renews meanwhile is not settled. That costs a call to each node, and the second if one is silent.
`a_node_that_is_cut_off_is_not_called_settled` was an expected failure, and passes unchanged.

A node that reaches control but not its peers still shows only once it reports that, or a comparison fails.
