# A failing disk with no free block counts only as full

**Found by** a model's reading of the code, and then a run.

**How it showed.** Every read of its segments failed, and the node was never evicted. The job waited, and `status` advised freeing space.

**Cause.** The store's probe writes a new file before it reads, and a lack of space is excused. Control excuses a failing sweep on a full disk too.

**Proposed fix.** Probe a block that exists, and read it even if the write finds no space.

**Test.** `test_a_job_ends_beside_a_failing_disk_with_no_free_block` is expected to fail.
