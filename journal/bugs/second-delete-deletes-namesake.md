# A repeated `DELETE` deleted a later tenant of that name

External script: `known-second_delete_repeat_deletes_namesake`. Found by a model-run test of the stated limits.

**How it showed.** A tenant was ordered deleted twice. Its name was given away, and a repeat of the second request deleted the new tenant.

**Cause.** An order for a tenant that was being deleted already was not logged, so its repeat went by name.

**Fix.** It is logged, though it changes nothing.

**Cost.** None that was seen.

**Test.** `the_repeat_of_a_second_order_to_delete_keeps_a_later_tenant_of_that_name`. It fails without the fix and passes with it, and the script holds.
