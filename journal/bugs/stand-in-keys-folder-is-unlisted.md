# A stand-in for `keys/` was filled, and no certificate listed it

Found by a model-run test of [the fix for swapped folders](swapped-keys-folder-is-certified-erased.md). Script: `t9keys-stand_in_keys_folder_unlisted.py`.

**How it showed.** A voter started on an empty `keys/` while control had no leader, and fetched every key. The right folder was put back. A later certificate listed no disk, though the stand-in had the leaked key.

**Cause.** Nothing noted the swap until control had recorded it. The returning folder's stamp still matched `keys.stamp`.

**Fix.** Before a key file goes into a swapped folder, the count in `keys.stamp` is raised far above both folders'. Whichever is there when control can be reached then counts as swapped. `backup restore` writes keys the same way.

**Cost.** Two small reads for each batch of key files. If `keys.stamp` cannot be written, the keys are stored all the same, and the log says so.

**Test.** `a_stand_in_that_got_a_key_is_known_once_the_former_folder_is_back` was seen to fail without the fix and to pass with it, and the script holds.
