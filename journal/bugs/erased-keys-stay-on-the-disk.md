# Erased keys stayed on the device

External scripts: `repro/open/assume-erased_keys_stay_on_the_disk`. Found by a model-run test of what Keyfall assumes of its hosts.

**How it showed.** On ext4 a rotation left two plain copies of the old root key. On btrfs the device and the root key yielded a version that was certified as erased.

**Cause.** A rotation renamed over the old file. On btrfs, zeroes go to a new block.

**Fix.** A rotation keeps the old file open across the rename, and overwrites it. A new key node refuses a copy-on-write volume. One that has run still starts, and reports the volume. Certificates then list it as outstanding, also for keys that it had before a move to another volume, and `root-key rotate` exits 1.

**Not chosen.** `FS_NOCOW_FL`. Small files lie in btrfs's metadata, and a snapshot or a balance copies the others.

**What is left.** A crash between a rotation's rename and its overwrite leaves the old root key in a free block. The key files that it sealed are overwritten all the same.

**Test.** The three tests in `test_erasure_on_devices.py` failed before the fix. The first searches the device. The script demands that the certificate call the key erased on btrfs, so it can no longer be set up; a copy that demands either the erasure or the listing holds.

**Expected failure.** `test_a_rotation_that_crashes_leaves_no_old_root_key_on_the_device` shows what is left. On ext4, the old key is still on the device after a second, whole rotation.
