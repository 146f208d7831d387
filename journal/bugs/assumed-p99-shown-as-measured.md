# `status` showed a p99 that no client saw

**How it showed.** A node was killed just after its last GET. `status` and the page reported a p99 of 4,194 ms.

**Cause.** While a renewal was overdue, control took that node's usual requests to be waiting. A dead node's clients are refused at once. A node that woke from a stall likewise reported the stall as its p99, whether or not a request had come.

**Fix.** Nothing is assumed of a silent node. The p99s of `status`, the nodes and the metrics have only timed requests, and the longest stall is a figure of its own. Where a p99 is a second or more, the text says that a failed request counts as that.
A job's p99 keeps the stalls that nodes report, because [without them](../job-timelines.md) it hides the very waits that it is for. The commands and the page call it an estimate, and say why.

**Cost.** A node that freezes and never wakes is in no p99. It shows as silent, and then as down.

**Tests.** `a_node_that_falls_silent_adds_no_wait`, `a_stall_counts_once_for_a_jobs_estimate_and_not_as_a_timed_wait` and `a_stall_counts_only_beside_clients`. They replace tests that demanded the assumed figures.
