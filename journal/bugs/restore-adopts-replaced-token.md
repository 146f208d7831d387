# A restore adopted a token that had been replaced

Found by a model-run test of restores: `t4restore-replaced_later_token_returns.py`.

**How it showed.** After the backup, a name got a token, and then another in its place. One voter's `admins.toml` still had the first. After the restore that one worked on every voter, and the valid one got 401.

**Cause.** A storage node's word must grant no token, so a later view's hash for a name that the backup lacks was thrown away. Control then adopted whichever file's token was used first.

**Fix.** The view keeps that hash, which still grants nothing. A key node ignores any other that its file has for the name, and control refuses to adopt one. Being in the view, it outlasts a second restore.

**Cost.** A field in the view of format 4.

**Tests.** `a_name_that_the_backup_lacks_takes_only_its_last_token_from_a_key_nodes_file` and `after_a_restore_a_files_token_counts_only_if_it_is_the_last_of_its_name`.
Both fail with the fix switched off and pass with it, and the script holds.
