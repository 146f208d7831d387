# A node that kept crashing was never down or sick

External script: `repro/open/leads-node_that_keeps_crashing_holds_up_jobs`. Found by a model-run test of earlier leads.

**How it showed.** A storage node died 1.5 s after each start, and was started again after 2 s. A job waited for its sweep for good, and `status` named no problem.

**Cause.** Each start renewed within the lease of the one before. With longer pauses, each start would still have begun `evict_after` again.

**Fix.** Control counts short runs that end without a clean stop. From the fifth in a row it adds the trouble `running` to the node's standing, and all that follows from sickness applies.
The trouble ends once the node has run for twice the longest of those runs. A fixed time was weighed: a short one would miss slow loops, and a long one would hold a node back for minutes after a few quick crashes.

**Cost.** A field of format 6. Key nodes are not counted, since nothing evicts them unasked.

**Tests.** `a_node_that_keeps_crashing_is_named_and_in_time_evicted`, and `a_node_is_sick_from_its_fifth_crash_in_a_row_until_it_has_run_twice_as_long` for the thresholds.
