# Range lost in a move

**This is open.** A model-run test of the catalog found it, with `repro/open/catalog-range_lost_in_a_move_is_never_rebuilt`.

**How it shows.** No command rebuilds a range that lost its majority during a change of voters. `status` shows `range-lost`, but `rebuild-ranges` finds nothing to do.

**The cause, by reading.** During a change, `ListReplicas` gives the old and new voters as one list, of which `lost_majority` finds most alive.

**A proposed fix.** Call a range lost if either set has lost its majority. Nothing was tried yet.

**The test.** `test_a_range_that_loses_its_majority_in_a_move_is_rebuilt` is expected to fail.
