# The eviction of a node that is down stops ranges unasked

**Found by** a model's reading of the code, and then a run.

**How it showed.** A cluster had just grown from three nodes. Two old ones were evicted, the second while it was down, and both orders exited 0. With every node up again, no tenant could write, and `status` advised `--share-names`.

**Cause.** `would_lose_names` is false for a node that is down, so the check passes it over. But it may be a range's only way back to a majority.

**Proposed fix.** Judge a node that is down as if it were up, unless it is abandoned.

**Test.** `test_no_eviction_stops_ranges_unasked` is expected to fail.
