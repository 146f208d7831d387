# After a rebuild, a node never got a range that it had once held

External script: `leads-learner_never_made_after_rebuild`.

**Found by** a model-run test of suspected faults.

**How it showed.** After `rebuild-ranges` from a replica that was far behind, one range stayed a voter short for good.

**Cause.** A new replica's serial was the log's index, which the rebuild had taken back. A node ignores an invitation whose serial is not above
that of a replica it has destroyed.

**Fix.** Each rebuild moves the group's serials up by 2^40.

**Later.** A range with fewer voters than control wants unsettles those that it has. `a_range_that_is_short_of_voters_unsettles_those_that_it_has` passed with no change, though the known issues still denied it.

**Test.** `a_group_that_is_rebuilt_from_far_behind_can_add_a_node_that_it_once_removed`, seen to fail without the fix and pass with it.
The script held.
