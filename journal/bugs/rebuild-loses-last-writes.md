# A rebuild loses the last writes, though a settled voter was up

Script: `repro/cases/known-rebuild_loses_writes_of_live_node.py`. Found by a model-run test of the known issues.

**How it shows.** Up to a third of the objects that were written just before the loss gave 404 after the rebuild. The runbook says that a node that was up and level loses none.

**Cause.** A leader sends promptly only to the followers that its quorum needs (`raft/src/engine/followers.rs`). Closing the window would take waiting for all five, so the likely fix is to the runbook.

**Open.** `test_a_rebuild_from_a_settled_node_loses_no_write` in `tests/clients/known_issues` is expected to fail.
