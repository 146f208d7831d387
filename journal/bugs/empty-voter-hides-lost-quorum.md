# `status` counted a vote for a node on an empty disk

A model-run test of the promises found it, with the script `core-status_misses_range_without_majority`.

**How it showed.** Two of five voters were down, and a third came back on an empty disk. Requests got 503, but `status` showed neither `no-quorum` nor `range-lost`.

**Cause.** The report counted each voter whose node was up.

**Fix.** It leaves out the voters that a rebuild would count as lost. `full-voter-needed` had the same mistake. It costs nothing.

**Test.** `status_counts_no_vote_for_a_node_that_is_back_on_an_empty_disk`.
