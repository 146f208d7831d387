# A node's own directory is taken for a bare mount point once it moves deeper

A model-run test of the [fix for stand-ins](two-stand-in-disks.md) found it, and that fix caused it. It has no script.

**How it showed.** A node had its disk replaced at some time. Later its directory is moved to a deeper folder of the same disk, and `status` warns of `mount-missing`.
In the finder's run, with all three members of a group so, a write got no answer. `keyfall node resume` should end the mark.

**Cause.** `note_segments_depth` asks whether an earlier disk is awaited, which stays true after a replacement. It does not ask whether the disk changed together with the depth.

**Fix.** Control keeps the incarnation with the depth. It marks a deeper disk only if that is another one.

**A test changed.** `a_bare_mount_point_stays_marked_until_its_disk_is_back_or_an_operator_takes_it` had the empty disk first renew with the depth of the one before, which no node does. It now gives each disk its own depth from the start.

**Test.** `test_a_moved_folder_is_no_bare_mount_point_after_a_disks_replacement`, which failed before the fix.
