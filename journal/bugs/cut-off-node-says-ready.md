# A node that reaches no peer says that it is ready

Script: `repro/cases/deploy-cut_off_node_says_ready.py`. Found by a model-run test of deployment.

**How it shows.** A new node behind a firewall gave 503 to every GET, and stayed ready.

**Cause.** `cut_off` in `member/src/standing.rs` counts only partners in the node's own groups, and it has none.

**Open.** `test_a_new_node_that_reaches_no_peer_is_not_ready` in `tests/clients/known_issues` is expected to fail.
