# A snapshot that does not fit restarts its node for ever

Script: `repro/cases/catalog-snapshot_on_full_disk_ends_node.py`. Found by a model-run test of the catalog.

**How it shows.** The node ran out of space and restarted about every two seconds, with over twice its headroom free.

**Cause.** The offer of a snapshot has no size, so the receiver checks only its headroom (`raft/src/replica/serve.rs`). The spool and the new rows then lie beside the old rows, and a failed flush is fatal.

**Open.** `test_a_snapshot_that_does_not_fit_ends_no_node` in `tests/clients/known_issues` is expected to fail.
