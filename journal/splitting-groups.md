# Groups split by their chunks' ids

**Problem.** A chunk stayed in its group, and groups moved whole. Growth added new, empty groups, so what five nodes had written lay in 150 copies of groups for good.
In the planner's model the fullest node had 1.33 times the mean of the old data after growth from 5 nodes to 100, and 1.67 times from 6 to 150. The fullest node sets a job's time.

The group's id is in catalog rows, in records, in footers and in the cipher's associated data, so it cannot change.

## Options

Reasoned through. Only the last of each table was built.

| How a half is named | Why not |
|---|---|
| One half keeps the id, and the view has each group's span | An id would mean other chunks in an older view. A former member could hear "I have all of group 7" about half of it |
| New numbers, with a table of parents in the view | A restore that loses the table loses the meaning of stored ids, and every lookup needs the view |
| The id holds the origin and a prefix of chunk ids | Chosen. 19 bits name the origin, and 13 the path: 12 splits, or 4,096-fold growth |

| What growth does | Why not |
|---|---|
| Add cohorts as before, and split the old ones | Each cohort needs ten groups a node to be even within a tenth. Twentyfold growth in small steps makes eight cohorts, so 80 to 160 groups a node |
| Only split | Chosen. There is one cohort, and a node has 20 to 40 groups of one size |

The price is that a new node takes no writes until its first groups have arrived. Format 4 still adds cohorts, and each of those later splits until a node has ten.

A cohort splits in one step, so that the planner can go on counting groups. The halves keep the epoch. A new epoch would refuse every write in flight in the cluster at once,
and is not needed: a chunk and an epoch still determine the members.

## Wrong guesses

- Splitting by the first byte, which the index sliced by, looked free. But a group after four splits would have had 16 slices to compare by, and a list would have been 16 times as long. Slices are now the eight bits after the prefix.
- A gateway was to choose a group, and then draw a chunk id inside it. But the id is minted with the data key, long before. So the id leaves one group of each origin to choose from.
  A gateway then often has no group of its own for a chunk. By arithmetic it has one for about four chunks in five after four splits, and one in five after seven. The others send three copies over the network in place of two.
  Choosing among pooled keys by their ids would have filled groups unevenly.
- The founding deals its groups inside the state machine, so a log of format 4 must deal the same groups when it is replayed. The old deal stays for that.

## On real processes

`bench/spread`, from 3 nodes to 60 under checked load, with a development build on a machine that had over 100 runnable threads on 32 cores. No run had an error or a wrong answer.

| Run | Copies on a node | Fullest over the mean |
|---|---|---|
| 1, which counted as soon as all nodes were settled | 1,925 to 3,817 | 1.70 |
| 2, with 24 groups on each node after 44 s | 2,050 to 2,257 | 1.04 |
| 3, with 50,000 objects, and two minutes of load through the three founders | 2,860 to 3,270 | Just under 1.10 |

The first run's cause was not confirmed. Nodes are settled between two rounds of moves, and before former members have dropped their copies, so the script now waits out both.
The counts include new writes, of which a gateway keeps more than its share for a while. That may explain the third run.

## What a split meets

| Case | Why it is safe | Test (`rule_15_…`) |
|---|---|---|
| A write in flight (rules 1, 10) | The door notes the chunk's narrowest group, so a half's move waits for writes that the whole admitted | `a_half_moves_only_with_the_write…` |
| A gateway's or a range's old view | Its epoch is good until the half changes, and is then refused as after any move. A holder judges by its own view whether it is a witness | The seeds |
| A move | Both halves go on moving. A fill of the whole is refused, by peers and by control | `each_half_of_a_moving_group…` |
| A hand-over | A node starts no task for a half until the whole's has ended, so no drop runs beside a fill | The seeds |
| A fill in doubt, an eviction's survey (rule 4) | They keep the old id, which covers both halves. No proof is voided, as no copy or member changes | `a_split_clears_neither…`, `both_halves_of_a_group_in_doubt…` |
| A restarted member (rule 11) | A half counts as recovered only if it, or a group that contains it, was compared since the start | `a_split_clears_neither…` |
| A member that is down, or an old disk | Disks name only origins. A node sorts its copies by the present view, and offers the parts that have left | `a_member_that_slept…`, `both_halves_of_a_group_are_due_back` |
| Garbage and damage (rules 3, 7) | Drops and mends name single chunks. Only their routing changes | `damage_is_mended_and_garbage_dropped…` |
| A restore (rule 14) | The halves are in the view, which disks store. If all views are lost, control has the whole, and the holders hand their copies to its members | `a_backup_from_before_a_split…`, `a_late_recall…` |
| Format 4 | Its ids are origins, and an origin's slices are first bytes. Nothing splits before every node reads format 5 | `the_groups_of_format_4…` |

Rules 2, 5, 6, 8, 9, 12 and 13 do not depend on a chunk's group. A disk's walk reads the names of files.
