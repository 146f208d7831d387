# `status` advised deleting a version whose copies were only out of reach

**How it showed.** Of 45 nodes one was dead, and a zone took no calls. `status` gave `no-good-copy`.

**Cause.** A survey reports how many members confirmed a chunk. Control read zero as "no copy exists", though it only said what one range's leader could reach.

**Fix.** Control's leader has every member search its disk for such a chunk, with the search that a write-off already made. It gives `no-good-copy` only if all have answered and none has a copy.
Otherwise it gives `copy-out-of-reach`, and names the node that has one, is silent or cannot read.

**Not built.** The survey could have reported which members were silent. That needs a new field, and misses a former member that has the last copy after a fill in doubt.

**Cost.** While a chunk is reported, each storage node gets up to two calls a second. A node that is down for another reason holds back `no-good-copy` until it is evicted or abandoned.

**Test.** `an_object_whose_copies_are_only_out_of_reach_is_not_called_lost`. Two tests in control's `status.rs` now state that the search found nothing.
