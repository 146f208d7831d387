# A voter that takes no calls hides a stuck range (open)

**How it showed.** Of 45 nodes, a zone was dead, and two nodes of another took no calls. Ranges with two dead voters and one of those were stuck. `status` had no `no-quorum`, and its advice went in circles.

**Cause.** `ranges_without_quorum` counts every voter that holds its lease.

**Way out.** Stop the nodes that take no calls, then run `keyfall node abandon`.
