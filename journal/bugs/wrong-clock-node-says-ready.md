# A node with a wrong clock said that it was ready

External script: `deploy-wrong_clock_node_says_ready`. Found by a model-run test of deployment.

**How it showed.** Every request got `RequestTimeTooSkewed`. No probe, metric or problem showed it.

**Cause.** Signatures are judged by the node's own clock, which nothing compared with any other.

**Fix.** Each lease carries the time on which most storage nodes agree. A node that is over 15 minutes from it says so in its metrics and in `status`, and a storage node is then not ready.

**What was ruled out.** With the leader's clock as the measure, one wrong clock would turn every node unready. As a sickness, it would get a node with sound data evicted.

**Test.** `test_a_node_whose_clock_refuses_every_client_is_noticed` failed before the fix and passes with it. The script held.
