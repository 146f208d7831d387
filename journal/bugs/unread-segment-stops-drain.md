# One bad block keeps a drain from ending

**Found by** a model-run test of the core.

**How it showed.** A node was killed and started with a bad block in its open segment. Its drain moved all groups, and then waited. `status` was clean.

**Cause.** `erase_dead` removes only segments that it can claim, which an unread one is not. Only an eviction or its tenant's job gives that up.

**Fix.** A leaving node with no group left gives such a segment up by the rule of an evicted one: no survey or job of its tenant is open, and no chunk of it was written off unsearched. By then the new members have read and stored each chunk. Until then `status` shows `hand-over-failing`.

**Cost.** None.

**Tests.** `test_a_node_with_an_unread_segment_is_drained`, and `a_drain_keeps_an_unread_segment_until_its_chunks_are_on_other_nodes` for the wait.
