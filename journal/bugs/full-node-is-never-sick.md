# Full node is never sick

**This is open.** A model-run test of the core found it, with `core-full_node_with_failing_disk_holds_jobs`.

**How it shows.** A full storage node whose disk also fails is never evicted, and jobs wait for it. Evict it by hand.

**The cause, by reading.** `Standing::is_sick` excuses every trouble but `peers` while the node is full.

**A proposed fix.** Excuse only errors for lack of space. Nothing was tried yet.

**The test.** `test_a_full_node_whose_disk_fails_holds_up_no_job` is expected to fail.
