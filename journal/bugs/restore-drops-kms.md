# The manual's restore left every root key unwrapped

Found by a model-run test of the operator's tools.

**How it showed.** Every voter had `[kms]`, and their hosts were lost. After "Restoring every key node", all new root keys lay unwrapped, and nothing had said so.

**Cause.** A delivered config has no `[kms]` table, and the procedure had no step for it.

**Fix.** The procedure has the step. `backup restore --control` says when it stores a root key unwrapped, and `node add` reminds of the table for every key node.
That left `status` silent. From format 6 a key node reports what its config says of a KMS, and control remembers that it has wrapped until it reports `leave = true`. The backup has that memory, so `status` shows `kms-missing` for a node that comes back without the table.

**Not chosen.** Refusing the restore or the start. The KMS may have been lost with the hosts, and a backup must not depend on it.

**Cost.** Clusters without a KMS get those two lines too.

**Test.** `test_a_restore_does_not_add_to_that_of_another_cluster` checks the restore's line. `test_status_warns_if_restored_voters_no_longer_use_the_kms` failed before the second part.
