# A revocation exited 3 as unstored while every disk could store it

Found by a model-run rerun of `repro/open/store-deleted_tenant_stalls_evictions_and_jobs`, which no longer got as far as its scenario.

**How it showed.** Segments took 20 s to sync, and a tenant was being deleted. `reprotect --no-wait` for another tenant then exited 3, with the [warning](order-that-no-disk-stored.md) that no storage node had stored it.

**Cause.** There were three.

- One loop stored a node's fences and its view. A fence waits for the writes that came before it, so the node stored no later view for those 20 s, and did not report the one that it had stored.
- Control judged the latest order, which might be somebody else's.
- It gave that order half a second.

The first guess was the last two alone. But in that script the order was truly on no disk, which no change of control could mend.

**Fix.** A node stores views in a loop of their own, and its renewals report them. It still acknowledges a view only once that and its fences are both stored.
Each replica of control remembers the revision of its last 1,024 orders, and the key node asks about its own. For an order that is not remembered, the latest stands in, which errs towards a warning.
Control waits until a node has stored the order, all have answered, or a lease has passed since the order. The revocation's own wait has the same end, so the two do not add up. `status` still waits only half a second.

**Cost.** While no storage node answers, an order such as `node drain` takes up to a lease to give its warning.

**Tests.** `a_node_whose_fences_wait_stores_a_revocation_within_its_six_seconds`, `a_stored_revocation_is_not_called_unstored_because_a_later_order_is` and `an_order_that_is_stored_within_a_lease_is_not_called_unstored`, one for each cause.
