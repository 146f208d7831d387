# Full node is never sick

A model-run test of the core found it, with `core-full_node_with_failing_disk_holds_jobs`.

**How it showed.** A full storage node whose disk also failed was never evicted, and jobs waited for it.

**The cause.** `Standing::is_sick` excused every trouble but `peers` while the node was full.

**The fix.** From format 6, the trouble `store` is not excused. The store reports no lack of space under that name. A full disk gets no appends, so the store also probes it while its sweep, its fences or its lease fail.

**What failed on the way.** At first only a failing sweep set off the probe. But in the test the fence cannot be stored, so the sweep never begins.

**The tests.** `test_a_full_node_whose_disk_fails_holds_up_no_job` and `a_full_node_is_evicted_only_if_its_disk_also_fails`.
