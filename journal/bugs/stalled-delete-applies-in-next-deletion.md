# A delete of an abandoned tenant deletion applied during the next

Suspected from reading, and shown in the catalog's tests. It has no script.

**How it showed.** A delete was held up on its way to the range's leader until a second deletion had begun. It applied, though that one might still have been refused.

**Cause.** Its warrant named only the tenant.

**Fix.** From format 4 the view has the id of the deletion's order, and the warrant names it.

**Cost.** A field in the view and in the call.

**Test.** `a_held_up_delete_of_a_cancelled_deletion_does_not_apply_during_the_next`. It fails without the fix and passes with it.
