# A node that had stood down stayed down after it was mended

**Found by** a model-run test of the fixes in repair, before their release.

**How it showed.** Two members of a group took no calls, and the other nodes were full. One let its lease run out so that the group could move, which it could not. Once that node's network was mended it stayed down, and 9 to 40 of 60 objects got 503.

**Cause.** The node asked whether enough others were sound, but not whether they had space. Nobody probes a node that is down, so it cannot learn that it is mended.

**Fix.** A node stands down only while enough sound nodes have space.

**Left.** If its groups cannot move for another reason, a mended node should stay down likewise. That has not been seen.

**Test.** `a_deaf_node_keeps_its_lease_if_no_other_has_space_for_its_groups`.
