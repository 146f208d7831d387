# Erased keys stayed on the device

External scripts: `repro/open/assume-erased_keys_stay_on_the_disk`. Found by a model-run test of what Keyfall assumes of its hosts.

**How it showed.** On ext4 a rotation left two plain copies of the old root key. On btrfs the device and the root key yielded a version that was certified as erased.

**Cause.** A rotation renamed over the old file. On btrfs, zeroes go to a new block.

**Fix.** A rotation keeps the old file open across the rename, and overwrites it. A new key node refuses a copy-on-write volume. One that has run still starts, and reports the volume. Certificates then list it as outstanding, also for keys that it had before a move to another volume, and `root-key rotate` exits 1.

**Not chosen.** `FS_NOCOW_FL`. Small files lie in btrfs's metadata, and a snapshot or a balance copies the others.

**Test.** The three tests in `test_erasure_on_devices.py` failed before the fix. The first searches the device. The script demands that the certificate call the key erased on btrfs, so it can no longer be set up; a copy that demands either the erasure or the listing holds.

**The second fix.** A crash between the rename and the overwrite freed the old file with its key. A rotation now exchanges the two names, so the old file keeps the draft's name until it is overwritten, and a start erases a draft. It first syncs the folder, or a power cut could make the zeroes the root key. A hard link would also keep the file, but after a crash it could be a second name of the live key. A file system that cannot exchange names, such as NFS, gets the rename as before.
`test_a_rotation_that_crashes_leaves_no_old_root_key_on_the_device` and `a_start_erases_the_file_that_a_cut_rotation_had_replaced` show it.

**Expected failure.** `test_a_key_that_a_backup_on_btrfs_has_erased_is_gone_from_the_device` searches the device of a backup on btrfs, and finds the key's file. The other cases have no test.
