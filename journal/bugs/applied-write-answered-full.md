# A PUT that had applied was answered "The storage is full"

External script: `known-applied_write_answered_full`. Found by a model-run test of the known issues.

**How it showed.** A commit's reply was lost, the disks filled, and the resend was refused.

**Cause.** A full range refuses a commit before it asks its ledger, and the first send may not even be there yet.

**Fix.** The client believes "full" only if every other send was turned away before the log. Otherwise it says that the catalog did not answer.

**Cost.** A write to full disks whose call was also lost gets the vaguer message.

**Test.** `a_write_whose_answer_was_lost_is_not_refused_once_the_disks_are_full`. It fails without the fix and passes with it, and the script holds.
