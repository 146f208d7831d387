# Erased keys stayed on the device

External scripts: `repro/open/assume-erased_keys_stay_on_the_disk`. Found by a model-run test of what Keyfall assumes of its hosts.

**How it showed.** On ext4 a rotation left two plain copies of the old root key. On btrfs the device and the root key yielded a version that was certified as erased.

**Cause.** A rotation renamed over the old file. On btrfs, zeroes go to a new block.

**Fix.** A rotation keeps the old file open across the rename, and overwrites it. A new key node refuses a copy-on-write volume. One that has run still starts, and reports the volume. Certificates then list it as outstanding, also for keys that it had before a move to another volume, and `root-key rotate` exits 1.

**Not chosen.** `FS_NOCOW_FL`. Small files lie in btrfs's metadata, and a snapshot or a balance copies the others.

**Test.** The three tests in `test_erasure_on_devices.py` failed before the fix. The first searches the device. The script demands that the certificate call the key erased on btrfs, so it can no longer be set up; a copy that demands either the erasure or the listing holds.

**The second fix.** A crash between the rename and the overwrite freed the old file with its key. A rotation now exchanges the two names, so the old file keeps the draft's name until it is overwritten, and a start erases a draft. It first syncs the folder, or a power cut could make the zeroes the root key. A hard link would also keep the file, but after a crash it could be a second name of the live key. A file system that cannot exchange names, such as NFS, gets the rename as before.
`test_a_rotation_that_crashes_leaves_no_old_root_key_on_the_device` and `a_start_erases_the_file_that_a_cut_rotation_had_replaced` show it.

**The third fix.** The check was a list of five bad file systems, so ext4 with `data=journal` or `inline_data` passed, and its journal kept a key that a certificate called erased (script `assume-ext4_journal_keeps_erased_key`). It is now a list of good ones: XFS, tmpfs, ramfs, and ext4 if its files' data skips the journal. Issued certificates keep their words.

| How to tell on ext4 | Verdict |
|---|---|
| The table of mounts | Leaves out a default that `tune2fs` has set |
| `/proc/fs/ext4/DEVICE/options` | Used for `data=journal`. A sandbox may hide it, and then `statx` is asked whether a file takes direct I/O |
| The flags of a nameless file of one byte | Used for `inline_data` and an inherited `chattr +j`. A folder that takes no file shows its own files |
| Key files of a whole block | Mends only `inline_data`, and no existing file |

A new backup is refused on the same terms, before anything is written or registered. An existing one is still updated, since a backup that stops would be worse. So the expected failure for a backup on btrfs became a check of that refusal, in `test_a_backup_on_btrfs_is_not_said_to_have_erased_a_key`.

**Not chosen.** To refuse a rotation of the root key where names cannot be exchanged. Every allowed file system can exchange them, so on the others each rotation already exits 1 with "NOT ERASED", and a new node is refused. A refusal would keep a leaked root key in use.

**Tests.** `test_a_certificate_lists_each_key_node_whose_ext4_journals_its_keys` and `test_a_new_key_node_refuses_a_volume_that_may_keep_its_keys`. `chattr +j` has none, since the test machine may not set it.
