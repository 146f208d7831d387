# An older folder gave a member's id away

A model-run test of the operator's procedures found it, with `operator-older_cluster_folder_reuses_node_ids`.

**How it showed.** `node add` in an older copy of the cluster's folder gave the new host a member's name and id. It took that member's place at its next restart.

**Cause.** `Inventory::add` took the folder's highest id plus one, and control takes an unused token for a move to a new host.

**Fix.** `node add` asks the cluster for its nodes, and passes over their names and ids. It says that the folder is outdated. It does not refuse, since that copy may be the only one left.

**Cost.** Up to 15 s if the key nodes do not answer.

**What that left.** While the cluster did not answer, the command went by the folder. Two copies could also give one id to two nodes of which neither had started.

**Second fix.** `node add` makes the id from a hash of the node's name and host, among 800,000 that `init` and `dev` do not use. Another host therefore gets another id, whatever the folder knows. Its name may still be taken, and control then refuses it.

**Not chosen.** To refuse without `--offline` while the cluster does not answer. That breaks `node add` before the founding, and with the flag the bug is back. A random id: an addition that is cut short and repeated would leave the first id in the voters' configs.

**Cost.** Ids have six digits. Two hosts get the same one once in 800,000 times, and only from two copies of the folder.

**Tests.** `test_an_older_copy_of_the_folder_gives_no_members_id_away` and `test_two_copies_of_the_folder_give_two_new_hosts_two_ids`. With a stopped cluster the first used to demand another name, which no command can know. It now starts the new node while the member is stopped, and demands its refusal.
