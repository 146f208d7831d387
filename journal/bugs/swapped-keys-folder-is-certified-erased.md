# Open: a key node whose `keys/` was swapped is certified as erased

Script: `t5core-unmounted_keys_folder_is_certified_erased.py`, with `start`. Found by a model-run test of the core. It is what [the fix for unmounted folders](unmounted-folder-goes-unnoticed.md) left.

**How it shows.** A stopped voter's `keys/` is put aside, and it starts with an empty one. After a job the certificate counts it as erased and lists no disk, though the former folder has the key's file.

**Cause.** A key whose file is not in the folder counts as erased. `keys/` has no stamp, so the node stays the same incarnation, and control records no former disk.

**A way to fix it.** Stamp `keys/` as `segments/` is, and record a former disk when the stamp is behind. That must not lose the keys when every voter misses its folder at once. It has not been tried.

**Test.** `test_a_keys_folder_that_was_swapped_is_not_certified_as_erased` is expected to fail.
