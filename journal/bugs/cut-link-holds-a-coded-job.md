# Under 4+2, one cut link holds a job

**How it showed.** Four of 150 fresh seeds of the simulation with 4+2 did not end their last job. In each, one node could not reach two others. The same number of seeds with 3+3 passed, as did 600 with copies.

**Cause.** A survey under 4+2 needs all six seats, and a range's leader asks each by itself. A node that only two others cannot reach does not limp, so it is neither evicted nor given a deputy.
One of the four waited for a disk's report instead, beside a dead node. That one was not traced.

**Open.** A leader could ask a silent witness through another node, or give its lead to a voter that reaches all. Neither was built.

**Expected failure.** `under_4_plus_2_a_job_ends_beside_a_cut_link`.
