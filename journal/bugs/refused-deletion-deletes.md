# `tenant delete` exited 3 after it had deleted objects

External script: `known-refused_deletion_deletes`. Found by a model-run test of the stated limits.

**How it showed.** A hold was set between the count and the order. The deletion stopped at that version, with the others gone and the access keys revoked.

**Cause.** The only count came before the clients were shut out.

**Fix.** From format 4 the order only puts the access keys out of use. After its fence the leader counts again, and only a clean count revokes them and lets anything be deleted. Two scenarios about a deletion's end now give that step themselves, so that they still reach the deletes.

**Cost.** A second count of the tenant.

**Test.** `a_lock_that_the_orders_count_missed_ends_the_deletion_with_nothing_lost`. It fails without the fix and passes with it, and the script holds.

**What failed on the way.** A model-run test of the fix put control's clock behind. The counts went by the node's clock, the deletes by the lower of that and control's, so objects still went before the refusal. Both now use the lower: `a_deletion_counts_a_retention_by_the_clocks_that_its_deletes_go_by`.

**A clock that steps back after the second count** made a retention bind again, and the deletion was called off with other versions gone. A gateway that lost its lease just then did the same.
A refused delete now looks the version up. It ends the deletion only for a hold, or a retention that still runs on the steady clock. Otherwise the turn fails, and control tries again until the wall clocks have caught up.
Deleting by the steady clock alone was rejected, since every other delete needs both clocks. The test is `a_clock_that_steps_back_does_not_stop_a_deletion_half_way`, which was an expected failure.
