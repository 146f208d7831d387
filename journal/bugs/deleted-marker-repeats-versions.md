# Deleted marker repeats versions

**This is open.** A model-run test of S3 clients found it, with `clients-deleted_marker_lists_versions_twice`.

**How it shows.** A listing repeats versions if it goes on from the id of a deleted one that a long copy had made. Use `NextVersionIdMarker`.

**The cause, by reading.** Such a version's id is random, and its place is forgotten with it. `sequence_of` then takes half of the id for the place.

**A proposed fix.** Keep the place while the key has other versions. Nothing was tried yet.

**The test.** `test_a_listing_goes_on_from_a_long_copy_that_was_deleted` is expected to fail.
