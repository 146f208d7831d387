# A full voter ended when its range needed it again

Script: `t4nodes-full_disks_and_one_crash_end_second_node.py`. Found by a model-run test of storage nodes.

**How it showed.** One node was full and behind, and another was killed. The first ended with "cannot write the Raft log", could then not recover, and all reads stopped.

**Cause.** A full voter refuses entries only while its range can spare it. After that it took all that it had missed, whatever its room.

**Fix.** Four times a second a node allows its replicas a third of its room for entries that they have missed, less what they have yet to apply. New entries and a last 64 KiB do not count, so deletes go on as before.

**What failed on the way.** Counting only entries up to the commit that the leader names. A new leader names none, so the script still ended the node when the leader was the one killed.

**Cost.** If the backlog does not fit, the range takes no writes until either node is back in order. If its leader is the node that died, it serves no reads either: a new one must first commit an entry.

**Test.** `a_full_voter_that_is_needed_again_takes_no_more_of_its_backlog_than_fits` and `a_full_voter_takes_no_more_than_fits_from_a_new_leader_either` fail without the fix and pass with it. The script's reads can hold only if the leader lives.

**Open.** That outage is left: `test_a_range_serves_with_one_voter_down_and_another_full_and_behind` in `tests/clients/known_issues` is expected to fail.

Two ways were thought through, and neither was built:

- Writes need a second log that holds all earlier entries, and in the test those are twice the free space. A voter that skipped them would have the longest log and no state. If the leader were then lost, it could neither lead nor vote for the node that returns.
- A new leader could serve reads before it commits, if it knows that its whole log is committed. That holds only for a range that was idle when its leader died, and it would change what every read and lease of both kinds of node relies on.

**Later.** In [the ledger](../space-ledger.md), every command counts against the log's own allowance, which replaces the one for backlogs. The outage is still left. A third way was weighed: a range of three could refuse new objects rather than leave
a full voter behind. Then one full disk would stop every PUT in a cluster of three, to spare an outage that takes two faults. `a_voter_that_is_full_alone_falls_behind_and_later_catches_up` demands the opposite.

**What `status` says.** It lists `full-voter-needed`, with the node to start and the one to give space. The outage itself is still left.
The ballast was weighed as space for the backlog, and not used: a backlog has no bound, and the node's sweep needs that space.

**Why it stays open.** In the test, 15 MB of acknowledged rows are on two nodes, one of which is dead, and the third has 7 MiB. A delete needs a second log that has every earlier entry, so no change to the recovery can pass it.
Only a refusal of those writes can, and two more forms of the remedies above were weighed:

| Option | Why not |
|---|---|
| Refuse new objects once the full voter is as far behind as it could still catch up | That is about 40 MB of entries on a large disk. One full node would then soon stop every PUT of a cluster of three, which a dead one does not |
| Let a voter that is needed take snapshots in the last half of its headroom | It helps only while all its ranges fit in 120 MiB, and uses up the space that its merges and its sweep need |

A real fix is a *witness*: a voter that holds only the end of the log. That changes elections, recovery and the surveys. Ranges have three voters only in clusters of three or four storage nodes.

`test_deletes_make_room_on_a_voter_whose_reserve_is_used_up` shows the other effect of falling behind, and is expected to fail too.

**What stops, measured.** Since [lookups ask a majority](../majority-read.md), they need no leader, so "no reads" above is out of date. With the test's set-up, each node with space was killed in two runs:

| Killed | GET and HEAD | A listing | DELETE |
|---|---|---|---|
| The follower | Answered | Answered | 503 after 10 s |
| The leader | Answered | 503 after 10 s | 503 after 10 s |

By rule 13, a name still needs a leader if its last write is not known to be committed, and so does a tenant that has had a revocation. Neither was tried.
`test_objects_are_read_with_one_voter_down_and_another_full_and_behind` guards the GETs. With lookups from a majority switched off, it fails in one of its two cases, as only one kills the leader.

| Further option | Why not |
|---|---|
| Never pause a full voter | Tried, one run each. The test of deletes passes, and the test of the outage still fails. New objects' rows would take the space of that node's sweep |
| Pause it only for entries that add rows | Not built. It would fit the test of deletes, but one missed PUT stands before all later deletes |
| Prove a listing by a majority, as a lookup of all 512 slots | Not built. It helps only a range that was idle when its leader died, and the simulation checks listings only after its faults have ended |

A witness must also be able to hand its log on. A delete that only it and the leader have would otherwise be lost with the leader's disk.

To refuse new objects beside one full voter was [weighed again](../one-full-voter.md), and not built.
