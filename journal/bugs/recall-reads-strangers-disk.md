# A recall took another cluster's view for its own

**How it showed.** Seed 558 of the simulation: after a key voter was abandoned, a storage node started on another cluster's disk, and control's view got that cluster's groups and tenant.

**Cause.** Only the registration checked a disk's cluster, and control reads a disk's memory before that. The stranger's revision fell among the skipped ones. A restore read such a disk too.

**Fix.** Control neither reads such a disk nor takes it for proof of a loss, and goes straight to the registration, which refuses it by name.

**Test.** `another_clusters_disk_is_read_neither_after_a_gap_nor_after_a_restore`. With the check switched off, control's state changed in both cases.
