# Range lost after missed move

A model-run test of the catalog found it, with `repro/open/catalog-range_is_never_rebuilt_after_a_missed_move`.

**How it showed.** No command rebuilt a range whose only remaining voter had missed a move.

**The cause.** `plan` went by the voters that the best replica named. It counted a drained node as alive, though that had erased its replica.

**The fix.** A voter without a replica has no vote if control's directory shows that the range has moved on from it. The rebuild also gives up the disks of the later voters, of which the survivor never heard. They could otherwise come back as a second majority.

**What was rejected.** The first proposal counted every voter that answers without the replica as lost. But the followers of a range that has just been split off answer so too, and that range lives.

**What remains.** If control has heard nothing of the move either, only the node that erased its replica knows of it, and nobody asks that one.

**The tests.** `a_range_is_rebuilt_from_a_voter_that_missed_a_move`, in the simulation, its namesake with real processes, and the [property test](range-lost-in-a-move.md).
