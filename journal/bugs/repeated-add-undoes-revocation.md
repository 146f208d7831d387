# A repeated order for an access key undid its revocation

Found by a model-run test of the admin API. Scripts: `t8clients-repeated_add_undoes_key_revocation.py` and `t8clients-late_add_undoes_key_revocation.py`.

**How it showed.** A request for an access key was sent again under its `Idempotency-Key`, after that key was revoked. It made a second key with the same rights. So did a late copy, when a cut link healed.

**Cause.** The [fix for restores](access-key-outlives-revocation.md) had an order skip every id that has ended. Control knows such an order only by its key's id, so under the next id it was a new order. No release has this fault.

**Fix.** An id is skipped only if control does not remember the order for it. The repeat gets 404, as it did before.

**Cost.** None.

**Test.** `the_repeat_of_an_order_for_an_access_key_does_not_undo_its_revocation` was seen to fail without the fix and to pass with it, and the scripts hold.
