# A refused destruction counted as a decision after a restore

Script: `t5ops-refused_destroy_hides_undecided.py`. Found by a model-run test of the operator's tools.

**How it showed.** `key destroy` without proof exited 3, and `destruction-undecided` left `status`. The leaked key stayed.

**Cause.** The note was cleared before the order was judged.

**Fix.** It is cleared where a version's destruction is ordered or cancelled.

**Test.** `a_destruction_that_is_refused_decides_nothing` fails without the fix and passes with it.
