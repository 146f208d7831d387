# Reads failed while all holders of a chunk were being evicted

External script: `store-evicting_three_refuses_reads`. Found by a model-run test of the store.

**How it showed.** Three old nodes were evicted one after the other. All were up, but GETs failed until each group had moved.

**Cause.** Only a holder opens a copy, and a barred holder gets no key.

**Fix.** The gateway asks its own node last. That fetches the sealed record from a barred holder (`store.read-sealed`), unwraps its key as for a copy of its own, through the
custodian if it is revoked, and checks the digest. Refusing the second and third order was the other way, but it would leave machines in the wrong hands with their keys.

**Cost.** Such reads take more steps. Other reads do not change.

**Test.** The scenario `an_object_is_read_while_all_its_holders_are_being_evicted` failed before the fix and passes with it. The script held.

## It came back when evictions began to withhold names

`store-evicting_three_refuses_reads` failed again: three running nodes were evicted in a row, and 60 of 60 reads got 503. A range whose majority gets no new entries cannot replace its voters either, so it stayed down with every node up.

An eviction of a running node is now refused (`ranges-need-it`) if it and the running nodes that are already denied names would leave a range no majority. The operator lets the earlier eviction end, or adds `--share-names`.
A range that waits because another voter is down still waits, since that ends when the voter returns. `an_eviction_that_would_stop_ranges_whose_voters_all_run_is_refused` guards this.
The scenario `an_object_is_read_while_all_its_holders_are_being_evicted` now follows that advice when its third eviction is refused. Its checks are unchanged.
