# A catalog's manifest was called damaged before it was first written

A lead of a model-run test with 100 nodes, which logged it four times with no fault. It has no script.

**Cause.** Rows that have just moved to the sealed store have no manifest until the next sync, and the check went by the syncs of the store before. It did no harm beyond the warning and an early sync.
A save that races with the check is not the cause, since it renames a whole file into place.

**Fix.** Only a store that has had a manifest can have lost it.

**Test.** `rows_that_have_just_been_sealed_are_not_said_to_have_lost_their_manifest` fails without the fix and passes with it. The run with 100 nodes was not repeated.
