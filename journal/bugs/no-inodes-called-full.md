# Nothing names a lack of inodes

Found by a model-run test on real processes, with no script.

**How it shows.** Nearly empty disks refused PUTs, and neither `status` nor `node list` mentioned inodes.

**Cause.** Not traced. The kernel gives one error for both, and the node seems to measure only bytes.

**Open.** `test_a_disk_without_inodes_is_named_as_such` in `tests/clients/known_issues` is expected to fail.
