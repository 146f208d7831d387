# One full voter of three still falls behind

## The problem

A voter with no space refuses its ranges' entries. If one of the other two then stops, the range [takes no writes or deletes](bugs/backlog-ends-full-voter.md). No answer is wrong, and GETs go on. Only clusters of three or four storage nodes have ranges of three.

## The options

| Option | One disk is full | One is full, and another node is down |
|---|---|---|
| Leave it behind, as today | Everything works | PUT and DELETE get 503 |
| Refuse new objects, so that it never falls behind | **Every PUT is refused** | PUT is refused, DELETE works |
| Refuse them once it is as far behind as it could catch up | Every PUT is refused after about 40 MB of entries | The same as the last |
| Never pause it | Its rows take its sweep's space | Still 503, in the one run |
| Move its voter to a fourth node | Everything works | Everything works, but only on four nodes, and only after a move |
| A voter that holds only the log's end | Everything works | Everything works. It changes elections, recovery and surveys |

The second option buys no PUT in either column: the full disk takes no copy, so beside a stopped node no chunk gets two. It buys deletes for the minutes of a second outage, and pays with all PUTs for as long as the disk is full.
A full disk would then be worse than a dead one, and an operator would mend the cluster by killing the node. On three nodes no rule can keep both: rows that were acknowledged beside the full disk do not fit on it, and a later delete needs a second log that has them.

## The choice

It stays as it is. What can be had for nothing is that an operator who follows the manual never stops the second node, since the manual allows that only while all are settled.

With 1,900 objects written beside a full 256 MiB disk, `node list` showed the node as `member (settling)` with `TROUBLE: space`, and `status` had a problem. But that came only from its segments.
A node whose `catalog/` alone was full counted as settled, and is now not. `a_node_whose_catalog_has_no_space_is_not_settled` fails without that.

## Where there is a spare node

The range's leader now moves a voter that refuses entries to a node with space, if the zones stay as safe. Control's planner was the other place for that. But control knows only that a node is full, and would have moved ranges off at that very line, and back once that had made space. The leader knows the lower line at which a voter pauses, so the gap between the two keeps ranges from going back and forth. Control also gives no new range to a node whose catalog has a full volume of its own.

`test_a_spare_node_takes_the_votes_of_a_full_one` shows it. Both expected failures stay, on three nodes.
