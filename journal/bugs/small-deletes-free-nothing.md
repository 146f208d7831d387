# A small tenant's deletes free no space

**Found by** a model-run test of the limits.

**How it showed.** 150 tenants each stored 900 kB and deleted it all. A node's segments took 138 MB before, and a minute after.

**Cause.** Compaction seals an open segment only once its dead bytes pass a 64th of a segment, however full the disk is. Nothing seals one for its age.

**Proposed fix.** Seal an open segment that is mostly dead once it has been idle for a while, and at once on a disk that is short of space.

**Test.** `test_a_small_tenants_deletes_free_its_space` is expected to fail.
