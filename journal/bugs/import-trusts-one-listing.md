# `--verify` trusted the one listing that the copy used

External scripts: `repro/open/user-import_misses_keys_below_an_object`, `repro/open/user-import_verifies_short_version_listing`. Found by a model-run test of the import.

**How it showed.** SeaweedFS dropped 49 of 1,050 keys from its listing of versions, and `--verify` exited 0. MinIO hid `reports/1` behind `reports`, and the import advised deleting Keyfall's copy.

**Cause.** The copy, the verification and the search for leftovers all read one listing.

**Fix.** A run remembers what it has seen. It then walks the source folder by folder, a versioned bucket's current objects, and Keyfall. A key that turns up is listed by itself and imported. If that fails, the source is asked for the version itself, and only a 404 leads to the advice to delete. An object that no listing ever shows cannot be found, so the manual has a step for that before the erasure.

**What failed on the way.** SeaweedFS changes a version's date when it gets a hold, which made it look new, so the hold was not followed. Only a null version is now known by its date.

**Cost.** One or two more listings in every run, and an estimated 30 bytes of memory a version. The former walk side by side needed none, but rested on the order of the listing.

**Test.** `test_what_a_listing_of_versions_drops_is_found_and_followed` and `test_no_deletion_is_advised_of_what_the_source_still_serves` failed before the fix, against the real stores. `test_a_final_import_does_not_pass_without_an_object_that_the_source_hides` is expected to fail.
