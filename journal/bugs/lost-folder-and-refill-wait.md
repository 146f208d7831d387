# A lost folder and a refill waited for each other, unnamed

Script: `limits-lost_folder_and_refill_wait_for_each_other`.

**How it showed.** One node lost `segments/`, and another its disk. Neither went on, and no job ended. `status` had no problem, and `node list` said to start the node that was running.

**Cause.** The first node keeps its incarnation while a partner refills, since its folder may have a last copy. The refill needs it as a witness. The wait is right, but only the node's log named it.

**Fix.** A registration already said that a folder is in doubt. From format 5 that sets a mark in the view, until the node renews or starts again. `status`, `node list`, a job's blockers, a metric and an alert show it as `folder-waits`.
`keyfall node resume` turns the mark into an order to go on, for that start alone. A resume that takes back an operator's drain or eviction gives up nothing.

**Not taken.** A timer, which would accept a possible loss unasked.

**Left.** Control does not know which folder it is, nor whether the process still runs, and the advice says so. During format 4 the way out is still an empty data directory.

**Tests.** `a_lost_folder_and_a_refill_that_wait_for_each_other_are_named_and_an_order_ends_the_wait` fails if the node ignores the order.
`a_node_that_waits_for_its_folder_is_named_until_it_serves` and `a_folder_is_given_up_for_one_start_and_not_by_taking_back_a_drain` have the state's side.
