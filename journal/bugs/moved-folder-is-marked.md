# A node's own directory is taken for a bare mount point once it moves deeper

Open. A model-run test of the [fix for stand-ins](two-stand-in-disks.md) found it, and that fix caused it. It has no script.

**How it shows.** A node had its disk replaced at some time. Later its directory is moved to a deeper folder of the same disk, and `status` warns of `mount-missing`.
In the finder's run, with all three members of a group so, a write got no answer. `keyfall node resume` should end the mark.

**Cause, by reading.** `note_segments_depth` asks whether an earlier disk is awaited, which stays true after a replacement. It does not ask whether the disk changed together with the depth.

**A possible fix, not tried.** Store the incarnation with the depth, and mark only if that differs. It should also mend the [reused mount point](reused-mount-point-is-not-marked.md).

**Expected failure.** `test_a_moved_folder_is_no_bare_mount_point_after_a_disks_replacement`.
