# A job's time left ignored relief

**How it showed.** Over [300 million chunks](../three-hundred-million.md), `status` showed 15 minutes for a sweep that had about three to go.

**Cause.** It gave the time that the slowest node would need alone, though control moves such a node's groups away. That run's slowest node swept 14,000 of its six million copies a second, which gives the 5 minutes that were shown with 80 s to go.

**Fix.** A node's time is now at most that of control's plan for its relief. Where that shortens the estimate, `status` gives both. The deadline's warning still counts on no relief.

These are seconds, in the job model with 150 nodes at the rates of tiny objects, and seed 0.

| Really left | 222 | 172 | 122 | 72 | 52 | 12 |
|---|---|---|---|---|---|---|
| The slowest node alone | 1,832 | 3,594 | 1,926 | 3,572 | 2,458 | 503 |
| The plan, or the age of the oldest move if that is more | 218 | 214 | 118 | 143 | 163 | 203 |
| **The plan, and once that is overdue, as long again** | 218 | 214 | 118 | 25 | 15 | 46 |

**Wrong guess:** that a plan means moves will follow. With no space on any node, it promised an end at 34 s for a job of 240. A plan now counts only if some node can take a group.

**Left.** A plan counts bytes and not copies, so with tiny objects the last minute or two look too short: 11 s for 68 in another seed. The proof is not estimated, and `status` says so.

**Tests.** `the_time_left_counts_on_relief_only_where_that_can_come` and `the_time_given_to_moves_that_stall_grows_until_they_are_called_off`.
