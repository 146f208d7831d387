# Open: a key voter and a copy of it each make a majority

What [the fix for storage nodes](copied-disk-makes-two-majorities.md) left. Shown on Raft alone, set up with no starts as on key nodes; not tried on real processes.

**How it shows.** The copy and a third voter commit. The old leader and the original still hear each other, and confirm a read that lacks that entry.

**Cause.** A key node gets its start from control, after it has opened control's log, so its calls name none.

**A fix that is not built.** A voter could number its own start: above any that its peers name while it recovers, with random low bits. Two things were found missing on paper.
A peer that restarts forgets those numbers, so it must learn them in its own recovery. And a start that died after reaching one peer could outrank its successor for good,
so a voter that hears of a later number must recover again under a new one. A mistake in either leaves control with no leader, and no code was tried.

**Test.** `a_key_voter_and_its_copy_give_no_old_answer` is expected to fail. The same steps pass with starts, in `a_storage_node_and_its_copy_give_no_old_answer`.
