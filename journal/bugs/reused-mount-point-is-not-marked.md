# A bare mount point that was used before is not marked

A model-run test of the [fix for stand-ins](two-stand-in-disks.md) found it. It has no script.

**How it showed.** A node's disk dies, the node runs on the bare mount point, and then gets a new disk. If it later misses that mount, `status` gives no `mount-missing`.
With two such nodes in a group and the third down, a write is acknowledged on the bare mount points alone. In the finder's run, reads hung once the mounts were mended, and `status` called the real disks bare mount points.

**Cause.** `note_segments_depth` marks a disk only if the one that it displaced has an earlier incarnation. The bare directory resumes its old one, which is earlier than the new disk's. `check_returning_disk` goes by the same order.

**Fix.** The mark no longer goes by the order of incarnations, but by [which disk had the known depth](moved-folder-is-marked.md).

**Test.** `test_a_missed_mount_is_noticed_after_a_disks_replacement`, which failed before the fix.
