# Nothing named a lack of inodes

Found by a model-run test on real processes, with no script.

**How it showed.** Nearly empty disks refused PUTs, and neither `status` nor `node list` mentioned inodes.

**Cause.** The kernel gives one error for both, and the store measured only bytes.

**Fix.** It counts free inodes each second. With fewer than 32 it takes no new data, which leaves those to sweeps and logs, and reports the trouble `space` as "has run out of inodes". Other nodes then pass it over.

**Test.** `test_a_disk_without_inodes_is_named_as_such`, on real processes.
It was expected to fail before, and passes now.
