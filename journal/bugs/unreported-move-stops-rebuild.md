# A range was never rebuilt after a move that nobody reported

**Found by** a model's reading of the code, and then a run.

**How it showed.** One node of four crashed as another was drained, and control was down while the ranges moved. Two nodes then lost their disks. Objects stayed unreadable, and `rebuild-ranges` found nothing to rebuild.

**Cause.** The survivor and the directory both still name the drained node as a voter. It answers with no replica, which `has_left` believes only if the directory is newer. So the range seems able to elect.

**Fix.** A replica that has no leader asks its voters whether they have removed theirs, which their logs remember, and reports those as departed. They count as no vote, in `status` and in the rebuild. Nobody knows where the range went, so the rebuild then needs every storage node's answer, and gives up the former disks of all that have no replica.

To take any answer without a replica for a departure was not built. A founder that has yet to apply its split answers so too, and so does a voter that is taking a snapshot.

**Cost.** One call every 2 s to each peer, while a node has a replica without a leader.

**Tests.** `a_range_is_rebuilt_after_a_move_that_neither_its_survivor_nor_control_has_heard_of`, and the catalog's `a_replica_that_missed_a_move_reports_the_voters_that_have_left`.
