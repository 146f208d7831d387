# A container's own volume was taken for a bare mount point

A model-run test of the [fix for reused mount points](reused-mount-point-is-not-marked.md) found it, and that fix caused it. It has no script.

**How it showed.** A node's data directory is a bind mount of a deep folder, as a Docker volume is. The node starts once without it, with no warning, and gets `mount-missing` once the volume is back. After that had happened to all three nodes, every PUT got 503 until `node resume`.

**Cause.** Depth was counted from the top of the file system alone, and by that the volume lies deeper than its mount point.

**Fix.** The depth below the nearest mount point counts first. That in the file system only breaks a tie, as when a container's host has missed a mount.

**Not chosen.** Never to mark a disk that was proper before. A node that was founded on a bare folder, and then got a disk, looks the same to control.

**Cost.** None.

**Test.** `test_a_deep_folder_that_is_bound_in_its_place_is_no_bare_mount_point` fails without the fix and passes with it. The finder's case holds.
