# A new node silently lacked what the others' configs had

**Found by** a model's reading of the manual.

**How it showed.** `node add` knows nothing of edits on other hosts. So a new voter kept its root key unwrapped beside voters with a KMS, and a new storage node was ready, but failed every request with a PROXY header. `status` was clean.

**Fix.** Storage nodes report which of three settings they have, and key nodes already report their use of a KMS. `status` has a problem for a node that lacks what most have. "Most" still holds when several nodes are added at once.

**Not chosen.** To copy the tables. They name programs and files of one host, and the cluster's folder never sees them.

**Left.** The node runs until the operator mends its config. Adopting a KMS then replaces its root key.

**Test.** `a_node_that_lacks_what_most_others_have_in_their_configs_is_named`.
