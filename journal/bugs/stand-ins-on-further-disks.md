# Nodes with several disks refused their own disks after missed mounts

**Found by** the fault run, with `--disks 3 --faults missing-mounts`.

**How it showed.** One disk on each of five nodes started on a bare mount point. Within 4 s the stand-ins were witnesses, two to a group.
With the real disks back, control refused three of them for good. An object stayed unreadable, and two jobs hung.

**Cause.** The guard of [two stand-in disks](two-stand-in-disks.md) held a stand-in back only until a range had taken it up. A further disk has no ranges, so it was never held.
Nor was disk 0 for long: only two of the five were, so the ranges kept their majority and took both up.

**Fix.** On a node with several disks, or with no range, a stand-in becomes a witness only beside two others for its first ten minutes. `keyfall node resume` ends the wait.

| Option, of which only the last was built | Against it |
|---|---|
| A further disk is always new to the ranges | Two lost disks would wait for an operator for good. A disk replaced long ago would pass for the operator's word. Disk 0 would not be covered |
| Wait for `evict_after` | An eviction can be undone and this cannot, so a short setting would bring the bug back |
| Wait by time on every node | Clusters of one-disk nodes would refill two lost disks ten minutes later than they do |
| Wait by time where the ranges show nothing | Two rules for one question |

**Cost.** A group that really lost two such disks has one witness, and takes no writes, for ten minutes. After those, stand-ins count, and disks must be put back one at a time.
An old copy or a damaged disk is not held, as it is no mount point.

**Tests.** `two_stand_ins_in_a_group_give_way_to_their_disks_whichever_disks_they_are` and `two_empty_disks_in_a_group_count_after_ten_minutes_even_beside_a_new_witness` were seen to fail without the fix.

**The wait was not shown.** `status` named no problem for it, and `node list` only a failing fill, after half a minute. Each held stand-in is now an `other-disk` in both at once. The second test failed without that too.
