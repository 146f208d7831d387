# A restore from before format 4 brought back a credential key that had been replaced

A model-run test suspected it from reading. It has no script, and was shown on the stored cluster of format 3.

**How it showed.** That cluster replaced its credential key after its stale backup. Once control was restored from that backup and confirmed, new access keys derived from the first key again, which may be the one that leaked.

**Cause.** Control learns of a replacement from a disk's view, and before format 4 disks store none.

**Fix.** `access-key confirm` makes a new credential key due. Earlier access keys keep their secrets.

**Cost.** One needless replacement, if there had been none. Backups then lack a live key until they are updated.

**Tests.** `a_credential_key_that_may_have_been_replaced_is_replaced_once` has the state's part. A run on real processes, which looked for the new key's file, failed without the fix and passed with it.
