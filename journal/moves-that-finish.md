# Moves that finish

## The problem

Control aborted any move that was older than six times `evict_after`, which is an hour by default. Its target then dropped the copies. A new node of 8 TB needs about two hours for the groups that it takes at once, so ordinary growth would meet that limit.

Control also checked space only for early rebuilds and for relief. Any other move started, filled its target until that called itself nearly full, and was aborted with every other move to that target.

## Progress

The target reports two figures for each fill with its renewals: how many copies it has fetched, and how long it has tried since the last. A move's *stall* is the longer of that time and the time for which the leader has seen no new copy. Control aborts on the stall, not the age.

| Option | Why not |
|---|---|
| A longer limit | Any limit on age is too short for some disk, and too long for a move that is stuck |
| The target's `stored_bytes`, which 0.3.0 reports | Clients' writes to other groups raise it, so a stuck move would never end |
| A change of the group's summary | Deletions change it too |
| Only the leader's count of the time | It starts again with each leader |
| Only the target's | It starts again with each restart |
| Progress in Raft's log | A commit for each move and second, for a figure that proves nothing |

None of those was built. The target counts only while it has a lease, so an outage of control aborts nothing. Before format 7 no fill is reported, and a stall is the move's age, as in 0.3.0.

Progress comes a fetch at a time, and a fetch may take 30 s. So a stall under a minute never counts, however small `evict_after` is.

## Space

A rebuild or an evening move starts only if a group of the average size fits under the mark at which the target calls itself nearly full. A target that has not told its space, or that still has the group's copies, is not checked. Control plans again when a node gains or loses room, and `status` counts such a node as having no space.

Groups differ in size, so the estimate can err both ways. The node's own refusal remains.

One test expected eight disks that hold 43 groups each to take 45 each. It expects 41 each now, and the other 32 groups wait.

## Figures

Three nodes joined six, with reads of 500 ms and `evict_after=1500ms`. These are single runs of unoptimised builds, on a machine of 32 cores that other work kept at a load of 50 to 100.

| | Groups that arrived in 90 s, of 60 | Bytes sent, over those due |
|---|---|---|
| 0.3.0 | 26 | 1.61 |
| Now | 40, 50 | 1.01, 1.00 |
| Now, with the default `evict_after` | 43 | 0.98 |

Those moves take under a minute, so the least stall alone would give the same figures. Only the tests show moves of hours: `long_moves.rs` for control, and a test in paused time for the target's report. The check of space was tried only on control's state, not on full disks.
