# A backup key of release 0.2 could not start a folder

Found by the external scripts of earlier bugs, 17 of which could no longer be set up. It came with the fix for `repro/open/restore-backup_under_root_key_opens_with_nothing`.

**How it showed.** `backup create` in a new folder, and `backup public-key`, refused a key that release 0.2 had made. That broke scripts with dated folders.

**Cause.** That release began both kinds of key with one word, and the fix went by the word.

**Fix.** A file with the old word is refused only on evidence that it is a root key.

| Evidence | Catches |
|---|---|
| A node's marker lies beside the file | The very file that a rotation would erase, with no cluster to ask |
| A key node has that fingerprint, by a new call | A copy, for both commands, and for existing folders too |
| The same call, by each voter before its updates | A public key that was made with no cluster at hand |

**Not chosen.** To rewrite the key's first word: its medium may be read-only, and release 0.2 could then not restore. To mark new root keys instead: those of release 0.2 would stay unmarked, and an upgrade could not be undone.

**Left.** A copy of the root key of a node that is down, or still runs release 0.2, is taken. No rotation erases a copy, so that backup still opens. The very file is taken only while no node of this release has run on it, and it is not the node's own.

**Tests.** `test_a_backup_key_of_release_0_2_starts_a_folder_and_has_a_public_key` and `test_a_copy_of_another_voters_root_key_is_no_backup_key`. `test_another_voters_root_key_is_no_backup_key` now expects the new words of the refusal.
