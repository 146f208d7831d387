# A token that the cluster was never told of could not be removed

Found by a model-run test of the operator's tools. Script: `t5ops-untold_token_cannot_be_removed.py`.

**How it showed.** `admin-token add` ran while the key nodes were down. Afterwards `remove` knew no such token, `add` said that there was one, and the next delivery made it work.

**Cause.** The cluster's refusal of an unknown name ended the command before it changed the folder.

**Fix.** If the folder has the name, the command gives it a hash that no token has, and withdraws that. So a key node that was given the file refuses the token too.

**Cost.** The audit shows an addition before the removal.

**Test.** `a_token_that_the_cluster_was_not_told_of_can_be_removed`. It was seen to fail without the fix and to pass with it, and the script holds.
