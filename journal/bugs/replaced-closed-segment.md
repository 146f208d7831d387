# A replaced segment went unnoticed unless it was open

**Found by** a model-run check of a record against the promises.

**How it showed.** A segment of objects of 100 kB was replaced by an older copy, on one node after another. None restarted, and all stayed settled. After a restart, six of nine objects were lost.

**Cause.** The look every 30 s asked only the open descriptors. Those of large writes are closed each second, and a node keeps at most 2,048 others.

**Fix.** The inventory notes each file's id as it is made or loaded, and where its last record ends. The look compares every live segment's file with both, so it also finds one that was overwritten in place by a shorter copy. The check of descriptors is gone.

**Not chosen.** The length alone. A busy segment is zeroed ahead, so a stale copy can be as long.

**Cost.** One `stat` for each live segment every 30 s, in the background, and 24 bytes of memory. The time was not measured.

**Left.** A stale copy that is as long, and is written in place, is found only by a read or the scrub.

**Test.** `test_a_node_fetches_what_a_stale_copy_of_its_segment_lacks` has three new cases.
