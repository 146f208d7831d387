# A restore undid a revocation that no disk had stored, with no warning

Scripts: `assume-full_disk_acknowledges_unstored_order` and `limits-revocation_without_storage_nodes_is_forgotten`.

**How it showed.** `access-key revoke` exited 0 while no storage node ran, or while all were full and 106 new tenants had outgrown the view's reserve. After a restore from an earlier backup, the key read again.

**Cause.** A node acknowledged a view that it could not store, so as to keep its lease. Control took that, or the lack of any node to wait for, as the order being on a disk.

**Fix.** There are two parts.

- Each of the view's two files reserves twice its size and 256 KiB, where it had a quarter more and 8 KiB. So a full disk takes a revocation for every tenant, and over a thousand new tenants. A node that still cannot store the view tries again every two seconds.
- From format 5 nodes say apart which view they have stored. While no storage node has the latest order, and some backup lacks it, the order's answer has a warning, which the CLI prints. `status`, a metric and an alert have it too. Starting a node, freeing space or updating the backups ends it.

**Not taken.**

- To refuse the order. It must take effect at once.
- To store only the withdrawals when the view does not fit. That is a second stored form, with a reserve that can run out too.
- To withhold the lease. A full disk would then fail reads.

**Left.** With no storage node up, only the key nodes have the order, so nothing can bring it back once they are all lost. That has no fix: the restored cluster has the same bytes as one that never got the order. `test_a_restore_keeps_a_revocation_that_no_storage_node_stored` is expected to fail.

**The exit code.** At first the commands only warned, so that no script would stop during a leak. But a script then took the leak for ended. `access-key revoke`, `admin-token remove`, `key revoke` and `reprotect --no-wait` now do all their work, and exit 3. A `reprotect` that waits needs the storage nodes anyway. `a_revocation_that_no_storage_node_has_stored_says_so_until_one_has_or_the_backup_has` asserted exit code 0, and now asserts 3 exactly when the warning comes.
At first that also failed each revocation before the confirmation of a restore, when no storage node can start. `a_restore_before_format_4_revives_no_access_key_token_or_voter` found that, and there is now no warning then. It also failed a revocation in the moment between the end of a restore and the first registration, which `rule_15_a_backup_from_before_a_split_gets_the_halves_from_the_disks` found. A restored control now waits up to 4 s for a storage node before it warns.

**Tests.** `full_disks_store_orders_within_their_reserve_and_control_says_when_they_cannot` fails with the earlier reserve, and when a node claims a view that it could not store.
`a_revocation_that_no_storage_node_has_stored_says_so_until_one_has_or_the_backup_has` shows the warning on real processes, and fails when control never reports it.
