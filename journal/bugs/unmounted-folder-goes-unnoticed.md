# A node went on without the volume of `keys/`, `audit/` or `catalog/`

Script: `t5core-unmounted_keys_folder_is_certified_erased.py`. Suspected in a reading, and shown by a model-run test of the core.

**How it showed.** A key node wrote beneath the mount, and a certificate said that it had erased a key whose file was on the volume.

**Cause.** Only the data directory and `segments/` were [held open and compared with their paths](unmounted-disk-is-written-beneath.md).

**Fix.** So is every folder in them that is a mount, or a link to another device, as the node starts. A key node also notes how many there are, and does not start with fewer.

**Not taken.** Doing that for plain folders. If `keys/` is deleted on every voter, their memory has the last copies, and to exit would lose them.
The script renames a plain folder in place of an unmount, so this fix does not reach it.

**Left.** A volume at `keys/` that is swapped for another while the node is stopped was [listed in no certificate](swapped-keys-folder-is-certified-erased.md).

**Tests.** `test_a_node_ends_once_one_of_its_folders_is_unmounted` and `test_a_key_node_does_not_start_without_the_mount_of_its_keys`, on real mounts, fail without the fix and pass with it.

A model-run test of that fix reached the same end with a `keys/` that links to a missed mount on another device, which still counts as a mount: `t7last-linked_keys_volume_passes_mount_check.py`.
