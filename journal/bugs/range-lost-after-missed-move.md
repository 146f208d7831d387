# Range lost after missed move

**This is open.** A model-run test of the catalog found it, with `repro/open/catalog-range_is_never_rebuilt_after_a_missed_move`.

**How it shows.** No command rebuilds a range whose only remaining voter had missed a move.

**The cause, by reading.** `plan` goes by the voters that the best replica names, and counts a drained node as alive though it has erased its replica.

**A proposed fix.** Count a voter as lost if its node answers without that replica. Nothing was tried yet.

**The test.** `test_a_range_is_rebuilt_from_a_voter_that_missed_a_move` is expected to fail.
