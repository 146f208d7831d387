# The eviction of a key node waited for no fence

Found by a model that read the code. It has no script: a model-run test saw the command return at once while another key node was cut off, but saw no key fetched.

**Cause.** `node evict` waits until nodes have acknowledged the last order. A key node is evicted without ever being barred, and that did not count as an order.

**Fix.** From format 4 it does, so each node has heard of the eviction or lost its lease when the command returns.

**Cost.** Evicting a key node that runs takes up to a lease, since it hears nothing more and is outwaited.

**Test.** `nodes_must_acknowledge_the_eviction_of_a_key_node` failed before the fix and passes with it.
