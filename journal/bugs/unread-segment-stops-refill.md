# One bad block keeps another node's disk from being refilled

**Found by** a model-run test of the core.

**How it showed.** A node with an unread segment showed as settled. Another then got an empty disk, and the groups that they shared stayed unfilled, though no chunk was missing. It showed on three to five nodes.

**Cause.** `has_unread_segments` is one flag for the whole disk, and stays set. A refill waits for such a source with no limit.

**Fix.** The node asks control for a survey of that segment's tenant. Once every chunk is safe on copies that their nodes know, the segment hides no needed write, and the node's comparisons count again. [The segment itself stays](../unread-segments.md).

**Cost.** One survey for each such tenant and start. It needs format 8.

**Tests.** `test_a_lost_disk_is_refilled_beside_an_unread_segment` and `a_segment_whose_chunks_are_safe_elsewhere_holds_up_no_refill_and_stays`.
