# A leader that applied late could answer a lookup without a committed change

Found by a model-run reading of `catalog/server/vouching.rs`. It has no script, and was not seen on processes.

**How it would show.** A lookup returns a name's earlier version, though a later one was acknowledged.

**Cause.** A voter keeps the highest *position* of any entry that changed a name, also if a later leader drops that entry. A leader then waited until it had applied that position's *index*.
But entries of an earlier term, with higher indexes, can take the dropped one's place: (2, 5) gives way to (1, 5), (1, 6) and (1, 7). The voter must then be elected, commit, and still be applying those entries.

**Fix.** The leader compares positions. Any that it has applied beyond the dropped entry's is of a later term, and so follows all the replacements.

**Cost.** In that case the lookup takes the leader's own round.

**Test.** `a_dropped_entry_does_not_hide_a_later_change_from_a_leader_that_applies_late` gives the decision that history.
