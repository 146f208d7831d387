# A node that was being evicted got new objects with their keys

External script: `store-evicted_node_gets_new_keys`. Found by a model-run test of the store.

**How it showed.** After `node evict` had returned, gateways went on sending the node copies, each with its clear data key, until its last group had moved.

**Cause.** Only reads and key nodes asked whether a node is barred. The write path did not, nor did repair or the relay of chunks.

**Fix.** A gateway leaves a barred member out of a write, and does not choose a group with fewer than two other witnesses. Peers give a barred node no record, header or
relayed chunk. The node drops its data keys, pooled keys, S3 secrets and cached chunks before it acknowledges the order.

**Cost.** Until such a group has moved, its new chunks have two copies. If every group has two barred members, writes fail until the first has moved.
A write looks each member up in the view.

**Left.** The node stays a voter of its ranges until they have moved, and so still sees names and metadata.

**Test.** The scenario `a_node_that_is_being_evicted_forgets_its_keys_and_gets_no_new_data` failed before the fix and passes with it. The script held.
