# An evicted voter that starts during a restore is a member again

Found by a model-run test of `restore --control` on real processes, with no script.

**How it shows.** A voter is down when it is evicted, after the backup. It starts on its old disk once the restored control runs, and before the storage nodes do. It is a member for good, and gets every key.

**Cause.** Control learns of the eviction only from a storage node. It spared a voter that had started by then, since Raft may need that one's vote.

**Fix.** Such a voter is marked, and the leader takes its vote and evicts it as it does on an operator's order. Clients and orders wait for that, so no key is made while it is in.
If too few other voters are up, `status` says so, and `node resume` keeps it.

**Not done.** Holding back only voters with an old disk would have missed one that was restored, or emptied.

**Tests.** `a_voter_that_was_evicted_after_the_backup_is_evicted_again_though_it_was_restored` and `rule_14_a_voter_that_was_evicted_after_the_backup_holds_orders_back_until_it_is_out_or_kept`. Both failed with the fix switched off, and pass with it.

## It could fetch keys that were made after its eviction

We had thought that it could fetch only the backup's keys, to which it had a right. But the operator may also restore a later backup's keys, and the storage nodes' views make those live. The voter then fetches them like any other, for as long as too few others are up to evict it.

**Options.** Only the last two were built.

| Option | Verdict |
|---|---|
| Refuse keys to a marked voter | A voter that lacks a live key does not vote. If control needs that vote, it stops, and not even `node resume` can be given. A hostile voter that leads can also leave the mark out |
| Let each key travel with the evictions that its backup knew | It needs a new message between key nodes, and an exception for `node resume`. A hostile leader still draws the next keys itself |
| Open an incident for every such voter | It would rewrite all data and replace the CA because an operator started an old machine of their own |
| **Open a second incident if one names the node** | [Its jobs replace every key again](incident-done-while-the-thief-has-a-way-in.md) |
| **Otherwise ask the operator** | `status` and the audit have `evicted-node-rejoined`. The problem stays until an admin reports the node as stolen, evicts it, or keeps it. The node's own word that it has erased its keys does not end it |

Control had said nothing of such a voter once it was out again. The question is stored with the lost orders, from format 7 on.

**The second fix.** Control now [admits only restored hosts](../restored-hosts.md) until it knows who has left. The mark and the question remain for an evicted voter that the operator has restored.

**Tests.** `test_an_evicted_voter_gets_no_later_key_from_a_restored_control` was an expected failure, with and without an incident. It forces the order by restoring only one voter, so that control cannot evict the other. `test_a_rejoined_voter_is_named_until_an_operator_answers` and `an_evicted_voter_that_joins_a_restored_control_is_named_until_an_operator_decides` check the question.
