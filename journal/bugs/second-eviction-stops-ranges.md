# The eviction of a node that is down stopped ranges unasked

**Found by** a model's reading of the code, and then a run.

**How it showed.** A cluster had just grown from three nodes. Two old ones were evicted, the second while it was down, and both orders exited 0. With every node up again, no tenant could write, and `status` advised `--share-names`.

**Cause.** The check passed over a node that was down. But that may be a range's only way back to a majority.

**Fix.** A node that is down counts like any other unless it is abandoned, both as the node to evict and as one that is being evicted already.

The first version also refused the evictions that a restore from before format 4 asks for, whose directory names only retired nodes. So the check is left out while a restored control waits.

**Cost.** Such an order exits 3, and needs `--share-names` or the end of the earlier eviction.

**Test.** `test_no_eviction_stops_ranges_unasked`.
