# A key node whose `keys/` was swapped was certified as erased

Script: `t5core-unmounted_keys_folder_is_certified_erased.py`, with `start`. Found by a model-run test of the core. A later test reached it with a mount that comes late, over a running node's folder: `t8ops-keys_left_beneath_mount.py`, with `late`.
It is what [the fix for unmounted folders](unmounted-folder-goes-unnoticed.md) left.

**How it showed.** A stopped voter's `keys/` was put aside, and it started with an empty one. After a job the certificate counted it as erased and listed no disk, though the former folder had the key's file.

**Cause.** A key whose file is not in the folder counts as erased. `keys/` had no stamp, so control recorded no former disk.

**Fix.** From format 4 a key node stamps `keys/` before it passes on any report of its keys. If the stamp is missing or behind, it first has control record a former disk, which certificates list as they do others.
That covers an older copy too, and a swap under a running node. A node that has left confirms no erasure from a swapped folder.

**Not taken.** A new incarnation, as for `segments/`: it needs a restart, and if `keys/` goes on every voter, their memory has the last copies.
A refusal to start: a voter that has lost its keys must fetch them unaided.

**Cost.** Two small writes and three syncs for each change of a key node's report, and one new command in control's log. A folder that was only deleted is listed too, as an emptied disk is.

**Left.** Nothing was stamped before format 4, so an upgraded cluster's certificates now say that such a folder may exist (`an_upgraded_clusters_certificate_says_what_old_formats_may_have_left`). A copy with the latest stamp passes for the folder itself, as a copy of a whole data directory does.
A stand-in that was gone before the node reached control went unrecorded too, [until a later fix](stand-in-keys-folder-is-unlisted.md).

**Tests.** `a_certificate_lists_a_folder_of_keys_that_was_swapped`, `a_voter_that_leaves_without_its_folder_of_keys_confirms_no_erasure` and
`no_key_is_lost_when_every_voter_misses_its_folder_of_keys` fail without the fix and pass with it. `test_a_keys_folder_that_was_swapped_is_not_certified_as_erased` now passes. The later script holds with `late`; the first was not run again.
`a_key_node_that_is_drained_erases_its_keys_and_its_root_key` now lets the stamp stay beside the roster.

**Copies.** From format 5 the data directory notes the time of birth of the [superblock](../superblocks.md) in `keys/`, or its inode where there is none. So a copy of the files is listed though it has the latest stamp,
and so is a whole data directory that was moved by copying. `a_certificate_lists_a_folder_of_keys_that_an_exact_copy_has_replaced` fails without that. Nothing shows a clone of the device, so each new certificate says so in `not_scanned`.

The same note shows another folder whose stamp cannot be read, since it needs only the file's inode.

**Before format 4.** A `keys/` that is empty at the upgrade counted as swapped only if one had been stamped, and none had. It now counts on any node that has run: `test_a_keys_folder_that_was_swapped_before_format_4_is_listed`.
One that such a release had already refilled left no trace, so only the certificate's reservation can speak of it.

**Expected failure.** `test_a_certificate_lists_keys_that_were_swapped_and_refilled_before_format_4` shows that on the fixture of format 3, where a copy stands in for the refilled folder.
