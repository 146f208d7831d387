# One node or link kept a merging range frozen

External scripts: `leads-cut_link_keeps_merging_range_frozen` and `catalog-merge_waits_for_frozen_node`.

**Found by** model-run tests that cut a link, or froze a node, while ranges merged.

**How it showed.** A frozen range's objects gave 503 for as long as the link between two leaders was down, or waited 2 s for each frozen node.

**Cause.** The range offered itself to its neighbour's voters one after another, and only their leader would answer.

**Fix.** The offer is hedged like any other question, and a follower passes it on to its leader, once. It costs a few more calls for each merge.

**Tests.** Both in `catalog/tests/ranges/merges.rs` fail with the fix switched off, and pass with it. Both scripts held, in one run each.
