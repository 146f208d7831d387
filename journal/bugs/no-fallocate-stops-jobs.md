# No job ran on a file system without fallocate

Found by a model-run test of the storage core. Script: `t5core-no_fallocate_stops_every_job.py`.

**How it showed.** On ext3's layout the nodes settled and a dry run named no blocker, but no copy could be rewritten.

**Cause.** A sweep allocates its output first, and nothing had needed that call until then.

**Fix.** Where the call is not supported, the file is filled with zeroes. Refusing such a disk would have stopped a cluster that runs on one at its upgrade.

**Cost.** On such a file system a sweep writes each byte twice.

**Test.** `test_a_job_ends_on_a_file_system_that_cannot_allocate`. It was seen to fail without the fix and to pass with it, and the script holds.
