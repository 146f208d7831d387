# Its own Raft log left one of three equal nodes too full to follow

External script: `catalog-full_voter_never_gets_deletes`. Found when that script, which had held, was run again.

**How it showed.** Metadata filled three disks of 400 MiB, and every object was deleted. One node stayed at about 390 MiB and never settled, in each of four runs.

**Cause.** A trace showed each node's log file growing from 5 to over 40 MiB between rewrites, and not in step with the others. New objects are refused only once two nodes are under three quarters of the headroom, and a node stops following at half. That gap is 6 MiB here.
So the node with the largest file stopped, and [got no deletes](full-catalog-never-shrinks.md). It then wrote no log, so its 41 MiB never came due for a rewrite. Nothing in this is new: whether the script held depended on where the files stood.

**Fix.** While such a node refuses entries, and its rows in memory fit, it purges its logs to a quarter of their file and rewrites that, down to an eighth of the headroom. In the trace it then had over 45 MiB free within a second, and followed again.

**Not taken.** Rewriting sooner on every nearly full disk. The live logs alone differ by more than the gap, and leaders that purged theirs would leave followers in need of snapshots.

**Cost.** One sync and a small rewrite. If that node leads soon afterwards, it has less log for a follower that is behind.

**Tests.** `a_voter_that_its_log_makes_too_full_to_follow_gives_the_log_up_and_gets_deletes` fails without the fix and passes with it, and the script holds.
Three tests need a node that stays full, and this fix gave it room: `a_replica_whose_deletes_do_not_fit_is_erased_once_they_do`, `deletes_shrink_a_catalog_on_full_disks_and_a_voter_that_gets_none_keeps_its_vote` and `test_deletes_make_room_on_a_voter_that_is_too_full_to_follow`. They now fill what it frees, and demand what they did before.
