# An erasure vouched for a volume that was not there

Found by a model-run drill of the runbook.

**How it showed.** An evicted storage node started with an empty or old `segments/`, or an empty `catalog/`. Earlier certificates got a signed "erased" addendum, and later ones listed no outstanding disk. The real volume still had copies under the leaked key.

**Cause.** Control judges the data directory, and that one judges its volumes, but only within one incarnation. An evicted node becomes a new incarnation as it registers. So control struck the old disk off on the data directory's word, and nobody checked the volumes. The same held for a member whose disk was marked as damaged.

**Fix.** The registration already said whether a volume was in doubt. When such a disk does not resume its incarnation, control now keeps a former disk for the volume, as for a key node's `keys/`. That withholds the addendum, and later certificates list it. A superblock that does not read counts as doubt. Further disks register in the same way.

The node now also judges each volume by its last note, of whichever incarnation. Otherwise a start that ended before its first stamp would excuse the next.

**Options that were not built.** A flag in the report of the erasure would be forgotten by a restart. Keeping the old incarnation on the list would hide an earlier disk that a group still waits for.

**Cost.** If the real volume comes back after the stand-in, it gets no addendum by itself: an admin attests it. Control does this only from format 5, since voters of two releases must reach the same state. A copy of the files that was made after the node's last stamp still passes for the volume.

**Test.** `an_erasure_says_nothing_of_a_volume_that_was_missing_or_old` showed three false addenda and no outstanding disk before the change. `a_disk_that_starts_anew_without_a_folder_stays_outstanding` failed too.

## A copy of the files passed for the volume

**How it showed.** An evicted node started on a `cp -a` of its `segments/`, and the certificate got an addendum.

**Fix.** From format 6 the data directory notes the time of birth of the superblocks in `segments/` and the catalog's log, as it did for `keys/`. A node on a copy runs as before, and has control record a former folder.
That time is known even if the superblock does not read. So `segments/` whose superblock does not read now stop the start unless it is the file that was noted, and a stranger's are never opened.

**Cost.** A node that was moved by copying is listed as outstanding, which is true until the original is erased.

**No fix is possible** for a clone of the whole device, which is equal in every bit. Each certificate says so.

**Tests.** `test_erasing_a_copy_of_a_volume_does_not_vouch_for_the_original`, `test_segments_that_were_moved_by_copying_serve_and_the_original_is_listed` and `test_a_strangers_segments_whose_superblock_does_not_read_stop_the_start`.
