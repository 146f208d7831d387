# Another node's `catalog/` is erased, not refused

Open. A model-run test suspected it from reading. It has no script.

**How it showed.** A copy of storage-2's `catalog/` was mounted as storage-3's. That node started, and erased it. Another cluster's was not tried; nothing in the code tells it apart either.

**Cause.** Nothing in `catalog/` is checked for its node or cluster before the stamp is. A stamp that is behind makes the folder pass for the node's own, gone back. The node becomes a new incarnation,
and `server/earlier.rs` removes the earlier catalog once all of its own cluster's ranges are whole.

**Not tried.** The folder needs a file that names its owner, which is a change of stored bytes.

**Test.** `test_another_nodes_catalog_is_not_erased` is expected to fail.
