# A recall kept the standing of an evicted voter that it marks as down

Found by control's random commands (`control/tests/transcript`), which broke an invariant in 15 of 700 runs. It is older than the split of the state.

**Steps.** A key voter is evicted and still holds a lease. Control loses the end of its log, and takes a storage node's later view whole.

**Cause.** That merge leaves the present voters alone, but an evicted one is no longer among them. So `take_node` gives it the later view's entry, which says that it is down. `recall_if_forgotten` has dropped the standing of every node but those of the voter's kind, so this node is down and still has a standing.

**Effect.** A debug build panics at that invariant. A release does not check it, and keeps a stale standing for a node that is evicted. No wrong answer was seen, and none was looked for on real processes.

**Fix.** `take_node` drops the standing, from format 7 on. Format 6 keeps it, since a fix there would change what a logged command does.

**Test.** `a_recall_that_marks_an_evicted_voter_as_down_drops_its_standing` was expected to fail, and passes. The random commands end such a voter's lease before a recall only in earlier formats.
