# Deltas are computed, not recorded

**Problem.** A thousand nodes follow a view of 10,000 groups and 3,000 tenants, and a revocation must reach all of them in a fraction of a second.

**Chosen.** The view is a handful of persistent maps. Each replica keeps its last 1,024 revisions, which share nearly all their memory, and
answers a long poll with the difference between the caller's revision and the present one. A node that lags gets one merged delta. The other
way, a change list that each command writes by hand, would lose a change whenever someone forgot a line. For the same reason the revision grows
whenever a map is no longer the same allocation, not when a command says so.

**What failed.** We trusted the library's diff. The state machine's tests rebuild a copy of the view from deltas after every command, and
three of them failed, all with large maps. `imbl` 6.1, after skipping a leaf that two maps share, also skips the first entry of the next leaf.
A five-node cluster's maps fit one leaf, so the demo had passed. Growth to 20 real nodes showed the symptom: some moves never ended. With
many tenants the lost change could have been a fence. Version 7.1 has a new diff, and a property test in `view/delta.rs` now guards it.
