# A voter that took no calls hid a stuck range

**How it showed.** Of 45 nodes, a zone was dead, and two nodes of another took no calls. Ranges with two dead voters and one of those were stuck. `status` had no `no-quorum`, and its advice went in circles.

**Cause.** `ranges_without_quorum` counted every voter that held its lease.

**Fix.** It leaves out those that are marked as giving no answers. The advice is to mend their network, or to stop them and give one `node abandon`.
A mark now takes on a new symptom that has lasted 10 s, since a node may answer late before it stops answering.

**Test.** `a_range_whose_majority_needs_a_voter_that_takes_no_calls_is_named_with_its_way_out` follows the advice until the job ends. It failed before.
