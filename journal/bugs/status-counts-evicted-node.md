# A job's status counted an evicted node

A model-run test of the status page in Chromium found it. It has no script.

**How it showed.** The page said "1 of 6 nodes are clean", beside "5 of 5" nodes up.

**The cause.** An evicted node that runs reports its empty disk, and `tenant_status` counted every report. The page also called disks nodes.

**The fix.** While a job runs, its status lists and counts only members. The page says "disks", as the command does.

**The test.** `a_jobs_status_counts_no_evicted_node_that_runs`.
