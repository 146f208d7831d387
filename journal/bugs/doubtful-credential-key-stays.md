# A restore could keep a credential key that had been replaced

Found by a model that read the code, and shown on control's state alone. It has no script.

**How it showed.** An offline backup had a new credential key from an entry that may never have been committed. If the other voters had given that number to another key, because of a leak, the restored control did not replace its own.

**Cause.** It replaces the credential key only if a disk knows a higher number.

**Fix.** A credential key from the doubtful end of the log is always replaced after the restore.

**Cost.** One needless replacement, if that key was the real one.

**Test.** `a_credential_key_that_a_cut_off_leader_may_have_made_in_vain_is_replaced_once` restores without the new step and with it.
