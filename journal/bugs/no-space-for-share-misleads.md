# `no-space-for-share` was untrue, or advised an order that could not help

**How it showed.** Beside a dead node, the others became sick from slow reads, with four fifths of their disks free. The job said that no node had space, and advised `node abandon`. After that order, the survey would go on without the third copy while the only taker was restarting, and the certificate would blame a lack of space.

Under 3+3, the same advice came for a lost zone, whose four remaining shards pass no survey.

**Cause.** Only a fit node counted as a taker. The advice made an exception for 4+2 alone.

**Fix.** A share fits nowhere only once each staying node that could take it is full, or is fit and has too little space. The advice to abandon needs `safe` witnesses up in each of the node's groups.

**Tests.** `a_node_that_is_down_for_a_while_does_not_pass_for_one_without_space` and `nobody_is_advised_to_abandon_a_zone_without_which_shards_are_not_safe`. Both were seen to fail without the fix.

## The opposite mistake

**How it showed.** Under 3+3 the advice once said that the job could not end without more space, and yet `node abandon` ended it. That run was not kept, and the code has two ways to it.

**Cause.** The advice counted only witnesses, but a survey also counts deputies. Beside two dead members, one deputy with space makes the fifth seat. And a tenant may have no chunk in the group that is short.

**Fix.** A seat counts if its deputy has the share or is fetching it, beside a majority of witnesses. Control does not know in which groups a tenant has chunks, so the advice now gives that as its condition.

**Test.** `abandoning_is_advised_where_a_second_dead_members_deputies_make_the_shards_safe` was seen to fail without the fix.
