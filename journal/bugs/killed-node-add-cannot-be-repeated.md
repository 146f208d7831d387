# A `node add` that ended late could not be repeated

A lead of a model-run test of the operator's tools. It has no script.

**How it showed.** `admin.toml` lacked the new key node's endpoint, and a repeat was refused since the name was taken.

**Cause.** `cluster.toml` was written before the files that name the node.

**Fix.** It is written last. Until the repeat, those files may name a node that does not exist, and which is passed over like one that is down.

**Test.** `an_addition_of_a_key_node_that_ended_at_its_last_files_can_be_repeated`.
