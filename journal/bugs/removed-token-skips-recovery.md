# A removed token skips a recovery

Known as a limit of the promise about tokens.

**How it showed.** A key node is down while an admin token is removed, and starts when control has no leader. It took that token for `skip-recovery`.

**Cause.** Without a lease, the node went by its own `admins.toml`.

**Fix.** An order that needs no leader is [judged by the longest log among most voters](../abandoning-nodes.md#without-a-leader), which has the removal. That holds for `node abandon` too, and for its dry run.
A restored voter that founds control alone has nobody to ask, and still goes by its file. The restored control then hears the storage nodes' disks before it serves.

**Test.** `a_voter_that_missed_the_removal_of_a_token_obeys_no_order_with_it` was seen to fail with the node judging by its own log.
