# Refusing a node whose disk seems to be missing

## The problem

One bad mount line and a rolling restart put all three storage nodes on bare mount points. They became ready and settled, with only warnings. A delete, an empty PUT and a legal hold were acknowledged on no real disk.
Once the mounts were mended together, two nodes refused to start, reads got 503, and `status` offered `node abandon`, which would have given those changes up.
Format 6 had [marked such nodes](bugs/two-stand-in-disks.md) and guarded only chunks. A wrong empty disk got no mark at all.

## The options

| Option | Verdict |
|---|---|
| Give no vote to a marked node | Built earlier. Nodes never settled, and `status` named no problem |
| Refuse every member that starts empty, until `node resume` | Not built. It ends unaided refills, and `dev start` on an emptied directory |
| Refuse a bare mount point | **Chosen.** It costs a node's service until its mount is mended, which the cluster is built to bear |
| Refuse every second empty disk of a group or range while the first one's old disk is away | Not built. A dead disk never comes back, so each later replacement in that group would need an order. Emptying directories in turn would be refused too |
| The same, but only for a day, and only if both nodes changed their *site* | **Chosen** |
| Look beside an empty data directory for a renamed one | Not built. The manual itself says to keep the old directory and start on an empty one |

A site is a hash of the data directory's path and of its file system's id, device and birth. A directory that is emptied or made again keeps its site, and leaves no disk behind. Another disk, or a mistyped `data_dir`, changes it.
A device that gets another number at a reboot changes it too. That counts only if the directory is also empty, and errs towards a refusal.

## How it works

A node sends its *place* with its registration and its renewals: the site, and the depths of `segments/` and `catalog/`. Control keeps the last one in the view, so a restore has it too. `state/places.rs` refuses a registration, notes why for `status`, and voids the disk's reports.
The node exits, so under systemd it comes up by itself once the mount is mended or the order is given. Its incarnation has not changed, so the mended disk needs no refill.

`node resume` accepts only the place that was last refused. An order that was given earlier, or that takes back a drain, accepts nothing.

Key nodes are refused too, since they would leave keys beneath the mount. Their first start after a restore is not: they may be on other hosts, and no order can be given before they run.

## What each change gains by itself

| Change | Ends |
|---|---|
| The refusal of a deeper place | Deletes, holds and key files on bare mount points |
| The depth of `catalog/` | The same, where only the catalog has a volume of its own. Format 6 looked at `segments/` alone |
| The refusal of a second empty disk | A rolling restart onto wrong disks, or with a mistyped `data_dir`, stops at the second node |
| Passing over a folder that is bound onto itself | A suspicion, which was true: under `ReadWritePaths` a bare `/mnt/a/keyfall` had the depth (1, 4), and the real one had had (2, 2) by hand |

## The price

Replacing the disks of two nodes of one group within a day takes one `node resume`, unless the old disk was drained or evicted. A refused node counts as down, so a cluster that can do without it evicts it after `evict_after`, and it then rejoins unaided.

## What stays

- **A renamed data directory passes for an emptied one.** A node finds the same path, on the same file system, with no files. `test_no_write_is_acknowledged_on_wrong_empty_disks_alone[rename_folder]` is still expected to fail. Control still refuses the second of the old directories while the stand-ins may have a last copy.
- **The waits of `state/groups/stand_ins.rs`** guard those directories, and disks that an operator has accepted.
- **The mark of format 6, and the gateways' rule that one copy is on an unmarked disk.** An upgrade is a rolling restart, and control refuses nothing until the format has risen. They can go with format 6. In format 7 no node is newly marked.
- **The fault run's `missing-mount`, `missing-mounts` and `late-mount`** empty a directory where it lies. They are therefore admitted as before, and test the case that is left.

## Tests

`state/places.rs` has the rules, and `nodes_on_bare_mount_points_get_no_lease_and_cost_no_disk` runs them in the simulation. `test_wrong_empty_disks.py` and `test_reused_mount_points.py` use real mounts.
Their older tests had to reach a cluster that ran on bare mount points. Each now demands the refusal, which is stricter.
