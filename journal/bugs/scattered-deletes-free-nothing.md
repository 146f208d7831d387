# Scattered deletes free nothing on a full disk

Script: `repro/cases/store-deletes_free_nothing.py`. Found by a model-run test of the store.

**How it shows.** After every fourth object was deleted, the disks stayed full.

**Cause.** Compaction takes a segment only once a third of it is dead, however full the disk is (`custodian/src/plan.rs`).

**Open.** `test_deleting_a_quarter_of_the_objects_makes_room` in `tests/clients/known_issues` is expected to fail.
