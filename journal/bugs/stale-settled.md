# A node that could no longer compare its groups stayed settled

External script: `store-stale_settled`. Found by a model-run test of the store.

**How it showed.** A node with two cut links, or with syncs that hung, lacked hundreds of copies while `node list` called every node settled.

**Cause.** A comparison counted for as long as the lease did. One that failed or hung reported nothing.

**Fix.** A comparison lapses three times `compare_every` after its end (10 s at least), and at once when a later one hears from too few members. A peer with unread segments does not count as heard.
A change of `compare_every` wakes the groups' tasks, or they would sleep past the new lapse.

**Cost.** A node whose comparison takes over two periods is unsettled meanwhile.

**Left.** A sync that hangs makes the node unsettled, but is not named as `store` trouble.

**Tests.** The scenario `a_node_that_can_no_longer_compare_a_group_is_not_settled` and member's `a_comparison_lapses_when_no_later_one_ends` failed before the fix and pass with it. The script held.
