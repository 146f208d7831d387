# Partly done order is denied

**This is open.** A model-run test of recent fixes found it, with `repro/open/break1-partly_done_reprotect_says_nothing_was_done`.

**How it shows.** The repeat of a partly done `reprotect` of several tenants can say that nothing was done. One tenant must have had an open job, and another order about it must have come in between.

**The cause, by reading.** It came with the fix that judges a refused `reprotect` again. `Orders::reopen` marks the order as blocked, so its repeat gets the words for an order that did nothing.

**A proposed fix.** Finish the order's steps, and say which tenants it revoked. Nothing was tried yet.

**The test.** `test_the_repeat_of_a_partly_done_reprotection_does_not_deny_it` is expected to fail.
