# A busy node that limps is never evicted

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** Control's judge is told for an hour that one busy node answers after 900 ms. It marks the node, and never calls it sick.

**Cause.** [A busy node is excused](../limping-nodes.md), also when its own clients are what keeps it busy.

**Test.** `a_node_that_limps_for_an_hour_turns_sick_though_it_is_busy` is expected to fail.
