# A node that reached no peer said that it was ready

External script: `deploy-cut_off_node_says_ready`. Found by a model-run test of deployment.

**How it showed.** A new node behind a firewall gave 503 to every GET, and stayed ready.

**Cause.** A node judged its links only by the partners in its own groups, and it had none.

**Fix.** A storage node without groups probes the members of three groups with each renewal, and goes by those.

**Cost.** Up to nine pings a second from such a node. It is still ready for its first seven seconds or so.

**Test.** `a_new_node_that_reaches_only_the_key_nodes_is_in_trouble` fails without the fix. The script held.
