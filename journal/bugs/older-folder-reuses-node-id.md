# Older folder reuses node id

**This is open.** A model-run test of the operator's procedures found it, with `operator-older_cluster_folder_reuses_node_ids`.

**How it shows.** `node add` in an older copy of the cluster's folder gives the new host a member's name and id. It takes that member's place at its next restart.

**The cause, by reading.** `Inventory::add` takes the folder's highest id plus one, and control takes an unused token for a move to a new host.

**A proposed fix.** Have `node add` ask the cluster. Nothing was tried yet.

**The test.** `test_an_older_copy_of_the_folder_gives_no_members_id_away` is expected to fail.
