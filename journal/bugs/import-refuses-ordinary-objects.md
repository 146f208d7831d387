# Ordinary objects could not be imported

External scripts: `repro/open/assume-import_refuses_ordinary_objects`, `repro/open/user-import_cannot_read_old_seaweedfs_versions`. Found by a model-run test of the import.

**How it showed.** Every run failed for `Müller.pdf`, for a retention until 9999-12-31, for a bucket with MinIO's excluded prefixes, and for any overwritten key in SeaweedFS.

**Cause.** Header values were made from strings, which must be ASCII. The type of the date ended a day early. The source's versioning was sent on unchanged. SeaweedFS compares `If-Match` with the latest version.

**Fix.** Headers are sent as bytes, and the date is a civil one. Only the versioning's status is set, and the rest is reported. The ETag of a null version's answer is compared, in place of `If-Match`.

**Test.** `test_a_name_with_an_umlaut_and_the_last_date_arrive`, `test_unusual_settings_are_named_and_hold_back_no_object` and `test_old_versions_come_from_seaweedfs` failed before the fix.
