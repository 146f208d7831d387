# A repeated order undid a later backup's registration

Suspected in a model-run reading of the admin API, and shown on control's state alone.

**How it showed.** An order to forget a backup came again after a new run had begun in that folder, and control forgot that one too. A repeated finish closed the new run. A certificate could then leave out a backup that had the key.

**Cause.** Control did not remember these two orders.

**Fix.** From format 4 it does. A repeated beginning still counts, since its run goes on to write keys.

**Cost.** Each backup takes one of the 4,096 places for orders.

**Left.** On this route, an `Idempotency-Key` with another body is carried out as a new order, and not refused.

**Test.** `a_repeated_end_of_a_backup_does_not_undo_a_later_beginning` was seen to fail without the fix and to pass with it.
