# An older folder gave a member's id away

A model-run test of the operator's procedures found it, with `operator-older_cluster_folder_reuses_node_ids`.

**How it showed.** `node add` in an older copy of the cluster's folder gave the new host a member's name and id. It took that member's place at its next restart.

**Cause.** `Inventory::add` took the folder's highest id plus one, and control takes an unused token for a move to a new host.

**Fix.** `node add` asks the cluster for its nodes, and passes over their names and ids. It says that the folder is outdated. It does not refuse, since that copy may be the only one left.

**Cost.** Up to 15 s if the key nodes do not answer.

**Left.** While the cluster does not answer, the command goes by the folder and says so, because a node may be needed before the founding or to end an outage. Two copies can also give one id to two nodes of which neither has started.

**Test.** `test_an_older_copy_of_the_folder_gives_no_members_id_away`. Its case with a stopped cluster is expected to fail.
