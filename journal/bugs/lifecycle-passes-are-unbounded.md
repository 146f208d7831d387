# Lifecycle passes are unbounded

A model-run test of large and odd input found it, with `repro/open/stress-lifecycle_passes_take_unbounded_memory`.

**How it showed.** Lifecycle rules take unbounded memory. 200 empty buckets with 1,000 long rules each added 1 GiB to a storage node.

**The cause.** `Expirer::run` held every due bucket's search at once, and each had a span and a copy of the rule for each prefix. Each prefix also took a page of its own, even if it was empty.

**The fix.** A search is now only a position, and is lent the rules for each page. A node keeps 16 MiB of rules between pages, and a pass with no room there reads them again. One page covers up to 1,000 prefixes, so a small bucket with many rules no longer rests for an hour.

A limit on the searches under way was rejected, since a new rule would wait behind large buckets. So was a cache by epoch that outlasts a pass, since a rebuilt range may give an epoch out twice.

**Measured.** In one run of the script on a debug build, the three nodes grew by 17 to 30 MiB. With 2,000 such buckets, and each node's data segment capped at 2 GiB, they grew by 85 to 153 MiB. The highest resident size was 236 MiB.

**The cost.** Each page sorts its rules. Beyond the budget, each also costs a read of them.

**The test.** `test_empty_buckets_with_many_rules_take_little_memory` failed without the fix and passes with it. The script and its control hold. `one_page_covers_many_prefixes` tests the paging.
