# An offline backup could not be updated once its key was corrected

Found by a model-run test of the fixes to restores.

**How it showed.** Control was restored from an offline backup with a key that was never committed, and learned the real one. `backup create` on that folder then exited 1, and advised restoring from it.

**Cause.** After a restore, the command refuses a folder with a key that the node lacks, since control may have forgotten it. A node lacks that key if it is new, or once the version is destroyed.

**Fix.** A key does not count if the folder's own state does not vouch for it, and control is sure of another of that number. Its file stays in the folder; no data was ever under it.

**Test.** `an_offline_backup_whose_key_was_corrected_can_be_brought_up_to_date` fails without the fix and passes with it.
