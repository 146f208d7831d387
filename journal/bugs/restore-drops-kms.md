# The manual's restore left every root key unwrapped

Found by a model-run test of the operator's tools.

**How it showed.** Every voter had `[kms]`, and their hosts were lost. After "Restoring every key node", all new root keys lay unwrapped, and nothing had said so.

**Cause.** A delivered config has no `[kms]` table, and the procedure had no step for it.

**Fix.** The procedure has the step. `backup restore --control` says when it stores a root key unwrapped, and `node add` reminds of the table for every key node. Control still does not know which nodes wrap, so `status` cannot tell.

**Cost.** Clusters without a KMS get those two lines too.

**Test.** `test_a_restore_does_not_add_to_that_of_another_cluster` checks the restore's line.
