# One bad block keeps a drain from ending

**Found by** a model-run test of the core.

**How it showed.** A node was killed and started with a bad block in its open segment. Its drain moved all groups, and then waited. `status` was clean.

**Cause.** `erase_dead` removes only segments that it can claim, which an unread one is not. Only an eviction or its tenant's job gives that up.

**Proposed fix.** Give such a segment up once the survey has found every chunk elsewhere, and name it in `status` until then.

**Test.** `test_a_node_with_an_unread_segment_is_drained` is expected to fail.
