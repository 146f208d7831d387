# Two nodes got their own disks back, and acknowledged objects were gone

External script: `known-two_stand_in_disks`.

**Found by** a model-run test of the manual's stated limits.

**How it showed.** Two members of a group had settled on the directories under their missed mounts. Both mounts were mended at once, and the writes that the third had missed gave 503.

**Cause.** Control took any returning disk, and gave up the witness that it displaced.

**Fix.** From format 4 the state machine refuses an earlier disk that would displace a witness, unless the group has two others. The refusal names the node to wait for.
If the stand-in is gone, one start on an empty directory gives it up.

**What failed on the way.** The first rule refused any former disk, and so also a stand-in that came back through a second missed mount. That is a fault, and is taken as before.
It also refused the second of two disks whose absence had stopped their ranges, and `everything_reads_again_once_the_disks_are_mounted` failed.
Always taking such a disk mended that, but left writes of other ranges on the two stand-ins alone. Now a stand-in that no range has taken up becomes a witness only beside
two others, so it can give way at any time, and the refusal has no exception.

**Cost.** A group with two new disks takes no writes until a range has a voter on one of them, or `keyfall node resume` gives up an earlier disk.

**Tests.** `of_two_stand_ins_in_a_group_the_second_stays_until_the_first_ones_disk_is_filled` and `a_stand_in_that_has_the_last_copy_of_a_write_is_not_displaced`,
seen to fail without the fix and pass with it. The second replaces a test that put both disks back and expected `no-good-copy`. The script held.
The last part has `stand_ins_whose_ranges_wait_for_their_own_disks_take_no_write_alone` and `a_disk_that_its_ranges_wait_for_does_not_displace_the_last_copy_of_a_write`.
`most_storage_nodes_start_once_without_their_disks_and_nothing_is_lost` used to wait until both stand-ins were witnesses, and now waits until they have every copy.
The two new tests were seen to fail with the fix switched off. The script still holds.

## A write could still lie on stand-ins alone

**How it showed.** Two of three nodes missed their mounts in turn, the third stopped, and a write got 200. On further disks, a timer of ten minutes allowed the same.

**Cause.** Nothing told a bare mount point from a new disk, which must be refilled with no operator.

**Fix.** From format 6 a node reports how many folders lie between the top of its file system and its segments. A new disk is mounted where the old one was, and has the same number. A bare mount point has a higher one, also behind a bind mount.
Control marks such a node, and gateways acknowledge no chunk without a copy on an unmarked one. Only `node resume`, or the disk's return, ends the mark. The timer still makes stand-ins witnesses, but no longer decides where a write may lie.

**Not chosen.** To hold every second new disk for an operator, which would end unaided refills. To refuse the start, as key nodes do: the node could not serve its share while the mount is mended.

**Cost.** A node that is really moved to a deeper, empty folder gets a warning until it is resumed.

**Left.** A wrong disk at the right depth, or a renamed folder, looks like a new disk. A range's commit, such as a delete, may be on two stand-ins alone. The guard above covers the first, and the range waits for its voters in the second.

**Tests.** `test_no_write_is_acknowledged_on_bare_mount_points_alone`, `a_bare_mount_point_stays_marked_until_its_disk_is_back_or_an_operator_takes_it` and `a_group_whose_only_mounted_disk_is_silent_comes_last_and_one_with_none_is_closed`.

**Expected failures.** `test_no_write_is_acknowledged_on_wrong_empty_disks_alone`, for a wrong disk and for a renamed folder, and `test_no_delete_is_acknowledged_on_bare_mount_points_alone` show what is left. They show the acknowledgement, and put no disk back.

**A wrong empty disk has no fix** while new disks are refilled with no operator. A node finds the same files on it as on a replacement, and control gets the same messages.

**An attempt for the delete.** It was built and run: a range's leader gave no vote to a replica on a marked node if most voters would then be on such nodes. The delete got 503 in the one run, and both tests of missed mounts in `operator` passed.
But the nodes then never settled, `status` named no problem while the range had only two working voters, and the two tests of bare mount points could not reach their scenes. It was not kept.
It needs advice in `status`, new scenes for those tests, and a check that the disks can still return in either order, which an earlier rule had got wrong.

## From format 7 the start is refused

Control [refuses a bare mount point, and a second empty disk](../misplaced-disks.md). That ends the delete and the wrong disk. The renamed folder is left.

## A renamed directory is noticed

**Fix.** A node that starts empty looks for its own earlier superblock in the folders beside its data directory. One that it finds changes the site, so control refuses the second such node of a group, as for a wrong disk. It needs no format. A copy does not count, and is told by the birth of its volumes' superblocks. An independent test found that the first version took `data.bak` for the directory (`test_directories_that_are_emptied_beside_their_copies_are_refilled`). The manual's advice to keep the old directory stays true, since the first node still starts.

**Not chosen.** To put the directory's own birth into the site would also catch one that is moved further away. But it cannot tell that from a directory that is removed and made again, and `dev start` must take those on any number of nodes. Only `open_by_handle_at` could find the old inode, and the unit gives the node no right to call it.

**Cost.** Two renames in one group within a day take one `node resume`. Three tests that kept two old disks beside the new ones now keep them elsewhere, and demand what they did before. So does the earlier script of this bug, which now runs `node resume` for its second node.

**Left.** A directory that is moved to another folder. `test_no_write_is_acknowledged_on_wrong_empty_disks_alone` passes for `rename_folder`, which was an expected failure, and is expected to fail for `move_folder_away`.
