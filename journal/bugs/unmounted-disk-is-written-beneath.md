# A node wrote beneath a disk that was unmounted

External script: `operation-unmounted_disk_is_written_beneath`. Found by a model-run test of sick nodes.

**How it showed.** After a lazy unmount a key node stayed ready and made its 64 MiB ballast on the disk beneath, and a storage node wrote its small files there.

**Cause.** Files are opened by path, and nothing checked that the path still led to the directory of the start.

**Fix.** A node holds its data directory and `segments/` open, and compares each with its path before every use of a name, and once a second. If they differ the use fails, and the node exits
and says why. It does not restart itself, which would take the directory beneath for an empty disk.

**Not taken.** Working relative to the open directory. The node would go on with a disk that the operator believes to be free.

**Cost.** Two `stat` calls for each file that is opened, renamed or removed.

**Tests.** `nothing_is_written_to_a_directory_that_has_taken_the_place_of_a_pinned_one`, and `test_nothing_is_written_beneath_a_disk_that_was_unmounted` on real mounts.
Seen to fail with the fix switched off, and to pass with it. The script holds.
