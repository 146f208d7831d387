# A drain never ends after a write-off

**Found by** a model's reading of the code, and then a run.

**How it showed.** A coded chunk was written off. A node with one of its last shards, whose disk had once been replaced, stayed `draining`. `status` was clean.

**Cause.** The write-off lists the node as unsearched because of its former disk. `is_written_off_without` looks only at the node's id, so the node keeps the shard for good.

**Fix.** The write-off records which incarnation of such a node it searched, and `is_written_off_without` compares that with the present one. A hand-over that fails for half a minute shows in `status` as `hand-over-failing`.

**Left.** A write-off from before format 8 has no such record. That drain still waits, but `status` now says so, and an eviction ends it.

**Test.** `test_a_node_whose_disk_was_once_replaced_is_drained_after_a_write_off`.
