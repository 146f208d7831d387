# A token that a restore had forgotten could not be removed again

Found by a model-run test of keys and restores: `t6keys-later_token_cannot_be_removed_again.py`.

**How it showed.** Before format 4, a token was added after the backup, and removed while one voter was down. After a restore, `admin-token remove` said that no token had that name.
Once the restore was confirmed, that voter's file brought the token back for all.

**Cause.** A removal was refused as a typing error unless control or the answering node's file had the name.

**Fix.** Until such a restore is confirmed, any name can be removed. The manual says to remove also those that are not listed.

**Cost.** In that time a mistyped name passes. And `admin-token list` still shows only what control and the answering node know.

**Test.** `a_restore_before_format_4_revives_no_access_key_token_or_voter` now has such a token.
It passes, and the script holds. Without the fix both fail, the test at the second removal of that token.
