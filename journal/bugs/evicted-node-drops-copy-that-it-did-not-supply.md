# An evicted node could drop a copy that it had not supplied

A model found it by reading `hand_over`, and a unit test then showed it.

**How it showed.** One read of a copy fails while the members fetch it, so they take the offer without it. The node's own next read succeeds, which clears the mark of damage. The node then dropped the copy, though it might have been the last.

**Cause.** An evicted node may ask for no list. It drops each copy that is sound *now* on the word that all were taken which were sound *then*.

**Fix.** The store already counted the copies that unread segments brought in, and a change of that count ends the hand-over until the next offer. A copy that recovers from damage now counts too.

**Not changed.** While no job, survey or short group leaves any doubt, an evicted node drops even its damaged copies. A survey has then found every live chunk on two members.

**Test.** `an_evicted_node_keeps_a_copy_that_it_could_not_read_during_its_offer`.
