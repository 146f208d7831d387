# A drained disk that could not erase its files held up every job

**How it showed.** A node was drained while its unlinks failed. It counted as sick, but a job still waited for it at seven times `evict_after`.

**Cause.** Only staying nodes were evicted for sickness. A drained one was evicted once it stopped, and this one ran on.

**Fix.** From format 5, control evicts a drained node that has been sick for `evict_after`, has not emptied its disk, and whose data a survey has found elsewhere. Certificates list it. The brake on evictions does not apply, since nothing is rebuilt.

Turning the drain into an eviction for silence was not built: that ends if the node recovers, and would take back the operator's order.

**A wrong first try.** The planner alone passed its test, but changed nothing on processes: the leader skipped planning while every staying node was fit.

**Tests.** `a_drained_node_that_is_too_sick_to_empty_its_disk_is_evicted_in_time`, and on processes `test_a_job_ends_beside_a_drained_node_that_cannot_erase`. Both failed before the change.

## Two faults that a model-run test of this fix found

**With no job, the node never counted as sick,** since only a sweep reported the failed unlinks. A leaving node now reports a failed erasure as trouble with its store, until one succeeds or it is resumed.

**A node with several disks was called drained** if one of them was, though another had been evicted with its ciphertext. It is now called evicted.

`test_a_drained_node_that_cannot_erase_is_evicted_with_no_job` and `test_a_node_is_not_called_drained_if_one_disk_cannot_erase` both failed before these changes.
