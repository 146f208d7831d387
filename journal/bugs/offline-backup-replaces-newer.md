# An offline backup replaced a newer one

External script: `operator-offline_backup_replaces_newer_one`. Found by a model-run test of the operator's tools.

**How it showed.** `backup create --offline` on a voter that had been down replaced the folder's state with its own, and wrote a destroyed key back. After the restore a revoked access key worked again.

**Cause.** The command saw that the folder was newer, kept that state under another name, and went on.

**Fix.** It refuses, and changes nothing. It compares the view's revision, and then the count of audited actions, since some orders leave the view alone.

**Cost.** Audit entries that only such a voter has need a folder of their own.

**Test.** `a_voter_that_is_behind_does_not_replace_a_newer_backup` failed before the fix and passes with it. The script holds.
