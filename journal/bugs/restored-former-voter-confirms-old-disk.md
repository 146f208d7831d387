# A former voter was restored, and confirmed the erasure of its old disk

Found by a model-run test of the operator's tools.

**How it showed.** Replace a dead voter, re-protect a tenant, and make a backup. Restore every voter on a new host, the former one too. It got every live key, erased those at its start, and its old disk got an "erased" addendum.

**Cause.** `backup restore` did not look at the node's membership, and control [did not ask which disk was erased](key-node-confirms-erasure-from-other-disk.md).

**Fix.** The restore refuses a node that the backup has as evicted, before it writes anything, and names the voters. Control no longer counts such a directory either, as it has no mark.

**Cost.** None.

**Test.** `test_a_voter_that_had_left_is_not_restored`. It was seen to fail without the fix and to pass with it.
