# One storage node that ran on through a restore undid all later orders

Found by a model-run test of restores on real processes: `t8ops-one_running_node_undoes_recall`.

**How it showed.** Control was restored while a storage node was still running. A revoked access key read again, an evicted node was a member, and settings went back.

**Cause.** The node's poll got the restored control's view, whose revision had jumped, and the node stored it over `last-view.*` before it started again.
Control then read its own outdated view as the newest memory, and passed every real one over.

**Fix.** A restored control gives no view to a node that has not registered with it, whole or in pieces. Such a process is refused a lease, as before, so it starts again and its disk is read.
That covers learners, and a node that was given up and turns up still running.

**Rejected.** Ignoring each memory whose revision is above control's first start. While control gathers, a real view can be above it: after a recent restore, or if the date is wrong.
It would also lose an order that only the running node had stored.

**Cost.** No format or message changes. A process that had registered, but had no view yet when the old control ended, waits until it is restarted. `keyfall status` names such a storage node as awaited.

**Tests.** `storage_nodes_that_run_on_through_a_restore_keep_what_they_remember` and `a_running_node_that_was_given_up_still_tells_of_a_revocation`, in `keyfall-control`. Both fail without the fix.
