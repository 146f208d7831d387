# A drain never ends after a write-off

**Found by** a model's reading of the code, and then a run.

**How it showed.** A coded chunk was written off. A node with one of its last shards, whose disk had once been replaced, stayed `draining`. `status` was clean.

**Cause.** The write-off lists the node as unsearched because of its former disk. `is_written_off_without` looks only at the node's id, so the node keeps the shard for good.

**Proposed fix.** Record which incarnation was searched, and compare that. Give `status` a problem for a hand-over that keeps failing.

**Test.** `test_a_node_whose_disk_was_once_replaced_is_drained_after_a_write_off` is expected to fail.
