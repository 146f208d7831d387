# `inspect` called an unreadable disk empty

A model-run review of the design found it. Its script is `repro/open/design-inspect_calls_unreadable_disk_empty`.

**How it showed.** Run by a user who may not read the data directory, or on a bare mount point, `inspect` printed `[]` and exited 0. The manual has it as the check of an erasure. `migrate` likewise said that a bare mount point "needed nothing".

**The cause.** `Path::exists` turns every error into "absent", and an absent `segments/` counted as empty.

**The fix.** `inspect` passes on every error, and calls a disk empty only if a node has claimed its `segments/`. `migrate` skips a directory that no node has claimed. Every other use of `Path::exists` now passes its error on too, and clippy forbids it. A disk from before format 5 has no superblock in `segments/`, so its bare mount point still passes.

**The cost.** `inspect` fails on a key node's directory, and on that of a node that has never run.

**The test.** `test_inspect_fails_on_a_folder_that_it_may_not_read`, `inspect_refuses_a_missing_folder` and `test_migrate_does_not_take_a_bare_mount_point_for_current_data`.

**Expected failure.** `test_inspect_refuses_the_bare_mount_point_of_segments_of_format_4` shows the disk from before format 5.

**Since format 7.** A `segments/` of format 4 or earlier counts as mounted only if it has some file. `test_inspect_refuses_the_bare_mount_point_of_segments_of_format_4` guards that.
