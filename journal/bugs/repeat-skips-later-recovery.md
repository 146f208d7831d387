# A repeated `skip-recovery` skips a later recovery

Suspected in a model-run reading of the admin API, and shown on real processes.

**How it showed.** A voter is let vote without recovery, and crashes again. The same request, under the same `Idempotency-Key`, let it vote again. The operator meant to accept that risk only for the first crash.

**Cause.** Control remembers orders, but this one reached its log only as an audit entry, and the node kept no record of it across a restart.

**Fix.** The order is logged like any other. The leader passes no repeat on to a storage node. A key voter asks the other voters, whose longest log has the order, or who still hold it in memory.
[A file on the node](../abandoning-nodes.md#without-a-leader) would go back with its disk.

**Tests.** `test_a_repeated_skip_recovery_does_not_skip_a_later_recovery` was expected to fail, and now passes. It waits for `status` to name `node abandon`, where it waited for `skip-recovery`.
`a_repeated_order_skips_no_later_recovery_of_a_key_voter_even_on_an_old_disk` was seen to fail without the check of the log, and without that of the held orders;
`a_repeated_order_skips_no_later_recovery_of_a_storage_node` without the leader's check.
