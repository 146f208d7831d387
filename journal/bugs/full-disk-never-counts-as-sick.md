# A failing disk with no free block counts only as full

**Found by** a model's reading of the code, and then a run.

**How it showed.** Every read of its segments failed, and the node was never evicted. The job waited, and `status` advised freeing space.

**Cause.** The store's probe writes a new file before it reads, and a lack of space is excused. Control excuses a failing sweep on a full disk too.

**Fix.** If the probe's write finds no space, it reads the folder's superblock directly from the device.

**Cost.** One read a second on a full disk that has another trouble.

**Test.** `a_job_ends_beside_a_disk_that_has_no_free_block_and_fails_its_reads`, in the simulation. A test on real processes could not keep every block taken.
