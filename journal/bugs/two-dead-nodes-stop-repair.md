# Two dead nodes, or the largest zone, stopped repair and every job

**How it showed.** `large-two_dead_nodes` and `large-largest_zone_is_never_rebuilt`: groups stayed short of copies for good, no job ended, and `status` listed no problem.

**Cause, fix and tests** are in [Repair is decided for each group](../repair-group-by-group.md).
