# Deleted marker repeats versions

A model-run test of S3 clients found it, with `clients-deleted_marker_lists_versions_twice`.

**How it showed.** A listing repeats versions if it goes on from the id of a deleted one that a long copy had made. Use `NextVersionIdMarker`.

**The cause.** Such a version's id is random, and its place was forgotten with it. `sequence_of` then took half of the id for the place. Imported versions had the same fault.

**The fix.** From format 6 the place is kept until the key's last version goes. An id that starts with the expected place was rejected: after a race with another write, the listing would miss versions.

**The cost.** A small row for each such version that was deleted, and a seek when the last version of a key is deleted by id.

**The test.** `test_a_listing_goes_on_from_a_long_copy_that_was_deleted` failed without the fix and passes with it. `a_listing_goes_on_from_a_deleted_version_whose_id_was_chosen` also checks that the rows go.
