# Range lost in a move

A model-run test of the catalog found it, with `repro/open/catalog-range_lost_in_a_move_is_never_rebuilt`.

**How it showed.** A range lost its majority during a change of voters. `status` showed `range-lost`, but `rebuild-ranges` and `node abandon` found nothing to do.

**The cause.** A change needs a majority of the old voters and one of the new. Replicas and control's directory both gave the two sets as one list, most of which was alive.

**The fix.**

- Replicas report each set. A range is lost if none of its replicas could be elected, by their sets and the ends of their logs.
- Once all voters of an entry in the directory have answered, their replicas overrule it. Otherwise an entry with both sets, which is newer than any survivor, would pass for a living range.
- A range that stops in a change cannot tell the directory. So each renewal carries up to 16 replicas that lack a majority of some set. `no-quorum`, `range-lost` and the dry run of `node abandon` all read those through `rebuilds::voter_sets`.

**What was rejected.** To judge the best replica alone is unsafe. Its last change may have reached nobody else, and the others can then elect a leader beside the rebuilt one.

**What it costs.** It needs format 6, since earlier replies have no room for the sets.

**The tests.** `a_range_is_rebuilt_from_its_best_replica_exactly_if_it_can_elect_no_leader` tries 3,000 random histories of changes, missed entries and lost disks.
`a_range_that_loses_most_old_voters_in_a_change_is_rebuilt` and `a_range_that_loses_most_new_voters_in_a_change_is_shown_and_an_abandonment_mends_it` force the order in the simulation.
`test_a_range_that_loses_its_majority_in_a_move_is_rebuilt` races for it with real processes, and could pass by luck without the fix.

**Since format 7.** No node serves in format 4 or 5, so what was left of this in those formats cannot happen, and its expected failure is gone (`../two-formats.md`).
