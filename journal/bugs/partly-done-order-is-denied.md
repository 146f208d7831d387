# Partly done order is denied

A model-run test of recent fixes found it. It has no script.

**How it showed.** The repeat of a partly done `reprotect` of several tenants said that nothing was done. One tenant had had an open job, and another order about it had come in between.

**Cause.** It came with the fix that judges a refused `reprotect` again. `Orders::reopen` marks the order as blocked, so its repeat got the words for an order that did nothing. It also skipped the wait for the fence, and the new credential key.

**Fix.** The repeat takes those steps. Its 400 then counts the tenants whose keys the order revoked, and names the rest. Repeating the first 409 was rejected: it would name a job that may have ended, and invite repeats that can never succeed.

**Cost.** That refusal waits for the fence, as the first answer does.

**Test.** `test_the_repeat_of_a_partly_done_reprotection_does_not_deny_it` checks the answer, and that no further key is made. No test cuts the first attempt off before those steps.
