# A small tenant's deletes free no space

**Found by** a model-run test of the limits.

**How it showed.** 150 tenants each stored 900 kB and deleted it all. A node's segments took 138 MB before, and a minute after.

**Cause.** Compaction seals an open segment only once its dead bytes pass a 64th of a segment, however full the disk is. Nothing seals one for its age.

**Fix.** An open segment with deleted copies is sealed once it is half dead, or sooner on a full disk, if that frees 32 KiB more than its live copies' padding can explain.

**Not chosen.** A timer for idle segments. `delete_grace` already spaces a key's seals, so the plan needs no clock.

**Cost.** A small tenant that keeps overwriting gets a new segment more often. Up to 32 KiB for each key can stay.

**Tests.** `test_a_small_tenants_deletes_free_its_space` was the expected failure. `a_small_open_segment_is_sealed_for_deleted_copies_and_not_for_padding`.
