# An access key that was made again outlived its revocation

Found by a model-run test of the operator's tools. Script: `t5ops-revoked_access_key_works_after_restore.py`.

**How it showed.** After a restore, a program repeated its request for an access key under the same `Idempotency-Key`. A later `access-key revoke` exited 0, and the key went on working.

**Cause.** The repeat made the same id, which was then both live and on the list of lost ones. A second path for revoking took it off that list, and stopped there.

**Fix.** One function revokes, and clears both. An order also skips the ids that were lost or lately revoked, since a restore knows access keys only by id and would bring the first secret back. That skip is tested only through `has_ended_access_key`.

**Cost.** None.

**Test.** `a_lost_access_key_whose_id_was_made_again_is_revoked`. It was seen to fail without the fix and to pass with it, and the script holds.
