# A test killed a second node before the first had recovered

It has no script. Found by repeating the catalog's tests.

**How it showed.** `a_node_that_missed_splits_catches_up_and_leaders_even_out` failed in 6 of 374 runs: one range had no leader after node 1 was killed.

**Cause.** The test was wrong. It took node 3 to have caught up once that had as many ranges as there were leaders, and a range has no leader during a handover.
In all six traces node 3 had recovered seven ranges of eight. So the eighth had one voter crashed and another down, and [must wait](../../docs/nodes.md#restarts-and-power-cuts): the two could have committed a write that the third lacks.
`a_founder_that_slept_through_a_split_recovers_only_if_it_has_crashed` forces that order, and requires the wait.

**Fix.** The test waits until the leaders' ranges cover every name, and node 3 has just those. Its workload, limits and last check are the same. It then passed in 700 of 700 runs.
