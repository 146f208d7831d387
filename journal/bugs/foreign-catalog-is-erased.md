# Another node's `catalog/` was erased, not refused

A model-run test suspected it from reading. It has no script.

**How it showed.** A copy of storage-2's `catalog/` was mounted as storage-3's. That node started, and erased it once every range was whole without it.

**Cause.** Nothing in `catalog/` named its node or cluster. A stamp that is behind made the folder pass for the node's own, gone back.

**Fix.** A node that has started writes its name and cluster to `catalog/owner`, and refuses to start on a folder that names another. Earlier releases ignore the file.

**Cost.** One read at each start. A folder is protected once its node has started on this release, and while that file reads.

**A second case.** A node on an empty data directory knew no cluster yet, and compared only the name. So it still erased the catalog of a namesake in another cluster.
[Superblocks](../superblocks.md) have replaced `catalog/owner`. Such a node now asks the voters for their cluster before it opens anything, and checks again once it has registered.

**Tests.** `test_another_nodes_catalog_is_not_erased` failed without the first fix. `test_an_empty_disk_does_not_erase_another_clusters_catalog` was an expected failure until the second.
`an_empty_data_directory_refuses_another_clusters_volume_once_it_has_registered` has the later check, in both formats.
