# A merging range waited for its neighbour's majority

Suspected from reading, and shown in the catalog's tests. It has no script.

**How it showed.** A range froze for a merge just after the range before it had lost two of three voters. With all its own voters up, it answered no read.

**Cause.** Only the neighbour knows whether it has taken the rows. If it has, and is merely cut off, it may have changed them, so serving or thawing could give an old answer.

**Fix.** A small range first moves to its neighbour's voters, and freezes only if the neighbour then agrees again and names the same voters. The two now have a majority together or not at all.
Both leaders *pin* their ranges for 30 s, so that control's balancing does not part them. A pin lives in the leader's memory, and gives way as soon as one of its nodes fails or leaves.
The move mostly ends the old leader's term, so a new leader that finds its small range on its neighbour's voters asks once before it obeys control. A range that awaits its right neighbour does not follow its left one,
or a row of small ranges would all keep moving. Nothing new is stored or sent.

| Other option | Why not |
|---|---|
| Merge only ranges that share their voters | It would end most merges in a large cluster |
| Two phases, with the small range deciding | It could always thaw. But the neighbour would hold rows that are not its own yet, which surveys, splits and rebuilds must all learn of |

**Cost.** A merge between different nodes takes a move of at most 1 MiB, and 10 to 20 s more.

**A late freeze.** A leader that is paused between the agreement and its freeze for longer than the pin, or whose neighbour changes leader in that moment, may freeze beside a neighbour that has moved. But a move raises the neighbour's generation, so it can never take the offer. Any one of its replicas that has applied the move now says so, with no majority.

**What is left.** The neighbour loses all its new voters, or all that have applied the move. Control's directory is no proof, since a neighbour that took the rows and split again at the same name looks the same there.

**Tests.** `a_merging_range_serves_while_its_neighbour_has_no_majority` used to commit the freeze by hand, on other voters than the neighbour's, which no leader does now. It now lets the leaders begin the merge, kills the same two nodes
while the neighbour's agreement is on its way, and reads for a minute. It failed with the check of the voters switched off. `ranges_merge_though_control_places_them_apart` shows that merges still happen.
It also passed without the new leader's question, which only saves moves.

What is left has no test on processes. It takes a pause between two steps that are microseconds apart, and nothing outside the node shows that moment. Only the two phases above would close it.

`a_range_that_froze_late_serves_while_its_neighbour_has_no_majority` commits the freeze by hand, as the paused leader would. It used to freeze beside a neighbour that had never shared its voters, which no leader does. The neighbour now moves.

**Expected failure.** `a_range_that_froze_late_serves_while_its_neighbour_has_no_voter` shows what is left.
