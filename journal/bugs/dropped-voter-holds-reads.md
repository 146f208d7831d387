# A voter that a move had dropped held reads for a second

**How it showed.** In the model of 150 nodes, reads by the leader's round had a p99 of 190 ms and a p99.9 of 446 while a young bucket split. Lookups no longer go that way at first, but listings do.

**Cause.** The dropped voter asked its leader for a read index, got one, and waited for entries that nobody would send it.

**Fix.** A leader gives an index only to members. The voter then declines at once. The same run gave 29 and 51 ms, and another seed 29 and 41 against 191 and 449.

**Not chosen.** A follower declines after 30 ms. That would also fail every read at a follower in a distant zone.

**Test.** `voters_that_a_move_has_dropped_hold_no_read` fails with the check switched off.
