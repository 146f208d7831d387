# Inspect calls unreadable disk empty

**This is open.** A model-run test of the design found it, with `repro/open/design-inspect_calls_unreadable_disk_empty`.

**How it shows.** `keyfall inspect` lists nothing, and exits 0, for a folder that it may not read. Run it as the node's user, and check that the volume is mounted.

**The cause, by reading.** `inspect` uses `Path::exists`, which takes "permission denied" for "absent". A bare mount point passes for an empty disk too.

**A proposed fix.** Use `try_exists`, and fail unless the folder is a node's. Nothing was tried yet.

**The test.** `test_inspect_fails_on_a_folder_that_it_may_not_read` is expected to fail.
