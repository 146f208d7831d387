# An evicted node that ran on filled the audit with refusals

Found by an independent check of the promises under faults.

**How it showed.** After `node evict`, the audit got three `refused` entries a second for as long as the node ran. That is about 28 MB a day on each voter.

**Cause.** Each start of a storage node repeats `control.known-keys` until control takes it. An eviction restarts the node, and that call is closed to evicted nodes.

**Fix.** The report waits while the node's view says that it is evicted, and goes out once the node is taken back. The audit is unchanged.

**Test.** `an_evicted_node_that_runs_on_makes_no_refused_call_and_reports_once_it_is_back` failed before the fix. It watches for refusals of any call, on every node. So it also found the node sending `access-log.store` to three holders every two seconds, which now waits too.
