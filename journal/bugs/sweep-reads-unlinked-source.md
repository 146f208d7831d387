# A sweep on a full disk read a segment that it had just unlinked

A lead of a model-run test of full disks. It has no script.

**How it showed.** The sweep was held up by "No such file or directory", and its node was called sick for a moment.

**Cause.** On a full disk a segment is rewritten in parts. If its other copies were deleted meanwhile, it was unlinked after one part, and the next still read it.

**Fix.** The parts of a segment that is gone are dropped.

**Test.** `a_segment_whose_last_copies_are_dropped_between_two_parts_is_no_trouble` fails without the fix and passes with it. A first form dropped every copy, and the sweep then ended before it had shown the trouble.
