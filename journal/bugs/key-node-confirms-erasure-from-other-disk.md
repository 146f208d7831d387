# An evicted key node confirmed its erasure from another disk

Found by a model-run test of the operator's tools.

**How it showed.** Replace a voter's disk, create a tenant, kill and evict the voter, and re-protect the tenant. Then start the voter on its first disk. The voters signed an "erased" addendum, while the second disk had the destroyed key. Later certificates omitted that disk.

**Cause.** Control took a former key node's report without asking which disk it was about. The node's own checks are local, and an earlier disk agrees with itself.

**Fix.** The report carries the disk's mark. The leader counts it only if the mark passes the test that a registration uses. Otherwise the node notes what it may erase later, as it does without its `keys/`. The leader decides before it logs anything, so this holds in every format.

**Cost.** A leaver confirms nothing if it runs an earlier release, or has found damage on its disk. An admin then attests that disk.

**Test.** `test_only_a_key_nodes_last_disk_confirms_its_erasure`. It was seen to fail without the fix and to pass with it.
