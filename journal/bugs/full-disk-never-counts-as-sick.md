# A failing disk with no free block counts only as full

**Found by** a model's reading of the code, and then a run.

**How it showed.** Every read of its segments failed, and the node was never evicted. The job waited, and `status` advised freeing space.

**Cause.** The store's probe writes a new file before it reads, and a lack of space is excused. Control excuses a failing sweep on a full disk too.

**Proposed fix.** Probe a block that exists, and read it even if the write finds no space.

**Test.** None yet. One kept a small disk full and failed its reads. The job ended in one run of ten, perhaps because a block was free for a moment, so it cannot be an expected failure.
