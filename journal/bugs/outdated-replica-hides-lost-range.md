# An abandonment could take every voter of a range

Found by a model-run reading of `control/driver/abandon.rs`, and shown in control's tests. It has no script.

**How it showed.** A range had moved while one of its former voters was away. An order to abandon all its present voters should get `range-lost`. The plan instead rebuilt the range from the former voter's replica, which may be of any age.

**Cause.** The refusal asked only whether some replica was left.

**Fix.** The plan also says whether its survivor is among the voters that control last heard of, and the order is refused if not. If the voters are gone for good, they can start on empty disks, and `rebuild-ranges` then uses the outdated replica as before.

**Test.** `a_replica_that_a_move_has_left_behind_is_no_remaining_voter` checks the plan.

**A neighbouring lead did not hold.** `rebuild_gaps` counts a dead disk as staying, but from format 6 `drain_gaps` does not. `the_last_working_disk_beside_one_for_the_catalog_is_not_drained_from_three_nodes` passed with no change.
