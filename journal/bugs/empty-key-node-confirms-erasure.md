# An evicted key node on an empty directory confirmed its erasure

Found by reading, while addenda were built, and then by a test.

**How it showed.** The node's disk was moved away, and the node started. It reported its keys erased, so its disk got an addendum. Later certificates would have left that disk out.

**Cause.** An evicted key node does not register, so control cannot tell which disk it runs on. The node itself looked only for a swapped folder within its own data directory.

**Fix.** It reports only from a folder that had a key file, or a roster that names the voters.

**Test.** `an_evicted_key_node_confirms_its_erasure_only_from_a_disk_that_it_has_used` fails without the fix and passes with it.
