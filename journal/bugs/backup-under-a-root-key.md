# Backups under a voter's root key opened with nothing

External scripts: `repro/open/restore-backup_under_root_key_opens_with_nothing`. Found by a model-run test of restores.

**How it showed.** `backup public-key` took a voter's `root.key`. After a rotation all backups were listed as current, and the only key that opened them was erased.

**Cause.** The two kinds of file looked the same. Only `backup create` compared them, and by path.

**Fix.** A new backup key begins with a word of its own, which `backup public-key` demands and a node refuses. A voter whose config has its own root key's public key does not start. `backup create` compares the keys themselves.

**Not chosen.** A check in the voter alone. It knows neither the other voters' root keys nor its own earlier ones.

**Cost.** An earlier release's backup key needed its first word changed, [until a later fix](old-backup-key-starts-no-folder.md).

**Test.** `test_a_root_key_is_no_backup_key_nor_the_reverse` failed before the fix.
