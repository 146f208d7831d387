# An evicted voter that starts during a restore is a member again

Found by a model-run test of `restore --control` on real processes, with no script.

**How it shows.** A voter is down when it is evicted, after the backup. It starts on its old disk once the restored control runs, and before the storage nodes do. It is a member for good, and gets every key.

**Cause.** Control learns of the eviction only from a storage node. It spared a voter that had started by then, since Raft may need that one's vote.

**Fix.** Such a voter is marked, and the leader takes its vote and evicts it as it does on an operator's order. Clients and orders wait for that, so it gets no new key.
If too few other voters are up, `status` says so, and `node resume` keeps it.

**Not done.** Holding back only voters with an old disk would have missed one that was restored, or emptied.

**Cost.** Until it is out it can fetch the keys that the operator has restored. It had a right to those of the backup.

**Tests.** `a_voter_that_was_evicted_after_the_backup_is_evicted_again_though_it_was_restored` and `rule_14_a_voter_that_was_evicted_after_the_backup_holds_orders_back_until_it_is_out_or_kept`. Both failed with the fix switched off, and pass with it.
