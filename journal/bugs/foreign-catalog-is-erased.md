# Another node's `catalog/` was erased, not refused

A model-run test suspected it from reading. It has no script.

**How it showed.** A copy of storage-2's `catalog/` was mounted as storage-3's. That node started, and erased it once every range was whole without it.

**Cause.** Nothing in `catalog/` named its node or cluster. A stamp that is behind made the folder pass for the node's own, gone back.

**Fix.** A node that has started writes its name and cluster to `catalog/owner`, and refuses to start on a folder that names another. Earlier releases ignore the file.

**Cost.** One read at each start. A folder is protected once its node has started on this release, and while that file reads.

**Open.** A node on an empty data directory knows no cluster yet, and compares only the name. So it still erases the catalog of a namesake in another cluster
(`t10final-empty_dir_erases_other_clusters_catalog.py`, from a model-run test of this fix). Checking again once it has registered should mend that, and was not tried.
`test_an_empty_disk_does_not_erase_another_clusters_catalog` is expected to fail.

**Tests.** `test_another_nodes_catalog_is_not_erased` failed without the fix and passes with it. `only_a_file_that_names_another_node_stops_a_start` has the damaged file.
