# One bad block keeps another node's disk from being refilled

**Found by** a model-run test of the core.

**How it showed.** A node with an unread segment showed as settled. Another then got an empty disk, and the groups that they shared stayed unfilled, though no chunk was missing. It showed on three to five nodes.

**Cause.** `has_unread_segments` is one flag for the whole disk, and stays set. A refill waits for such a source with no limit.

**Proposed fix.** Let the segment's readable records count, so that a refill waits only for chunks that the catalog names and no member supplies.

**Test.** `test_a_lost_disk_is_refilled_beside_an_unread_segment` is expected to fail.
