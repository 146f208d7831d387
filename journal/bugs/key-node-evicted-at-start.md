# A key node that was evicted as it started kept its keys

Found by a model-run test of the operator's tools.

**How it showed.** The eviction came between the node's registration and its first view. It hung for good, with every key.

**Cause.** A former key node gets no view. Only a refused registration or renewal led to the erasure, and it was between the two.

**Fix.** While a key node waits to join, it asks control every 5 s whether it has left, and then erases as after a refusal.

**Test.** The scenario `a_key_node_that_is_evicted_before_its_first_view_erases_its_keys` fails with that question put off, and passes with it.
It used to fail on 15 of 40 other seeds, through its own fault: it cut the node off when the answer to its registration was often on its way. The node then started, and ended at its first renewal,
and the simulation starts no former key node again. It now drops that answer itself. It passes on 60 seeds, and fails on 8 of 8 without the question.

**Second look.** A model that did not write the new form compared it with that of 050d544, and finds it as strict. The set-up, the last assertion and its 40 s are the same.
That the node has not started is now asserted after the eviction, not before. The held answers are 400 s late, so none can start it in time. The scenario's watcher replaces the cluster's, which serves only the random faults.
