# Lifecycle passes are unbounded

**This is open.** A model-run test of large and odd input found it, with `repro/open/stress-lifecycle_passes_take_unbounded_memory`.

**How it shows.** Lifecycle rules take unbounded memory. 200 empty buckets with 1,000 long rules each added 1 GiB to a storage node.

**The cause, by reading.** `Expirer::run` holds every due bucket's search at once, and each has a copy of the rule for each prefix.

**A proposed fix.** Keep the running searches within a budget of bytes, and share the rules. Nothing was tried yet.

**The test.** `test_empty_buckets_with_many_rules_take_little_memory` is expected to fail.
