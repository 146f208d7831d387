# A damaged `control.state` kept a backup's sound keys back

Script: `t1ops-backup_state_bit_blocks_key_restore.py`. Found by a model-run test of the operator's tools.

**How it showed.** With one flipped bit in that file, `backup restore` restored no key, and `backup create` could not mend the folder.

**Cause.** Both began by loading the state, though a restore of keys needs it only for checks.

**Fix.** A restore of keys goes on by the node's own roster, which keeps destroyed keys and other clusters' backups out. It names the damage and exits 1. An update replaces the file,
unless the folder has a key that the node lacks.

**Test.** `a_damaged_state_is_replaced_by_an_update_and_does_not_keep_the_keys_back` failed before the fix and passes with it. The script holds.
