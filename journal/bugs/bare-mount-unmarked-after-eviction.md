# A bare mount point was not marked after an eviction or a restore

A model-run test of the [fix for stand-ins](two-stand-in-disks.md) found it. It has no script.

**How it showed.** Two nodes of a group were evicted for being down, and rejoined on bare mount points. Or they were marked, and a restore took the marks away. The third member then missed some writes, and the mounts were mended. Of 100 acknowledged objects, 36 could not be read in the first case, and 24 in the second.

**Cause.** A disk was marked only while the one that it hid could resume, which an eviction and a restore forbid. But the bare mount point is hidden again all the same once the mount is mended.

**Fix.** Any other disk that lies deeper is marked.

**What failed on the way.** A model-run test of that fix restored two other backups. One lacked nodes that had joined since, whose marks then went, and 26 of 100 acknowledged objects could not be read. The other brought back marks that `node resume` had ended, and every PUT got 503.
So a mark now carries the depth in the view, and a restore takes it from there, or forgets the depth of a disk that has been replaced. `a_restore_keeps_what_was_found_of_bare_mount_points_since_the_backup` fails without that.

**Cost.** An evicted node that is meant to return in a deeper folder needs `keyfall node resume`.

**Test.** `a_bare_mount_point_is_marked_after_an_eviction_or_a_restore_too` fails without the fix and passes with it. Both of the finder's cases hold.
