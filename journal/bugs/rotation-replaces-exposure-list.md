# A rotation during a prune replaced the last leak's list

**Found by** reading, and then shown in the state machine. No release had it.

**How it showed.** A key was lost during a prune's job, and `key rotate` added it to that job. The tenant's newest exposure list then covered the pruned versions, and counted reads from the prune's time.

**Cause.** The rotation had its own copy of a prune's steps, without the one that keeps the earlier list.

**Fix.** It calls the prune's code, which keeps the list unless that is the open job's own.

**Test.** `a_rotation_that_adds_a_lost_key_to_a_prune_keeps_the_list_of_the_last_leak`.
