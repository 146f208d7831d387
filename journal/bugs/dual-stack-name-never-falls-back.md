# A name with two addresses never fell back to IPv4

External script: `deploy-dual_stack_name_never_falls_back`. Found by a model-run test of deployment.

**How it showed.** The voters formed no cluster, though each answered over IPv4.

**Cause.** One timeout covered all of a name's addresses, so a silent first one used it up.

**Fix.** Nodes and commands try the next address after 250 ms, or at once after a refusal, and take the first that connects. The other family comes second.

**Test.** `test_nodes_fall_back_to_ipv4_if_ipv6_is_dropped` failed before the fix and passes with it. The script held.
