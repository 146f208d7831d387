# A write that had applied was said to have lost its right

Suspected from reading, and shown in the catalog's tests. It has no script.

**How it showed.** A commit's reply was lost, its access key was revoked, and the resend was refused "before it committed". The status was 503, not the 403 that had been feared, so only the text was wrong.

**Cause.** The leader checks a warrant before it asks its ledger, as it does for [space](applied-write-answered-full.md).

**Fix.** The client believes that refusal too only if every other send was turned away before the log.

**Cost.** Such a write gets the vaguer message.

**Test.** `a_write_whose_answer_was_lost_is_not_refused_once_its_access_key_is_revoked`. It fails without the fix and passes with it.
