# A quota missed an upload whose node stopped right after it

Script: `t8core-quota_misses_upload_at_stop.py`. Found by a model-run test of the core.

**How it showed.** A node finished an upload of 19 MB after SIGTERM. The tenant then wrote on for 48 s, to 146% of its quota.

**Cause.** A commit reaches control in the node's next renewal, and there was none. Control had seen the upload run, but forgot that once the node was down, so no count came due.

**Fix.** Control keeps the most that each node had running since the last count, and counts again if that could have reached the quota. It refuses writes only by a count, as before.

**Cost.** An upload that is given up can cause one more count.

**Test.** `test_an_upload_counts_though_its_node_ends_right_after_it` failed without the fix and passes with it. The script holds.
