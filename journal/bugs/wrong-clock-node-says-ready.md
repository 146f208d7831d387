# A node with a wrong clock says that it is ready

Script: `repro/cases/deploy-wrong_clock_node_says_ready.py`. Found by a model-run test of deployment.

**How it shows.** Every request got `RequestTimeTooSkewed`. No probe, metric or problem showed it.

**Cause.** Signatures are judged by the node's own clock, which nothing compares with control's.

**Open.** `test_a_node_whose_clock_refuses_every_client_is_noticed` in `tests/clients/known_issues` is expected to fail.
