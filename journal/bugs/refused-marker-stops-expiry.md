# Refused marker stops expiry

**This is open.** A model-run test of S3 found it, with `repro/open/s3-refused_marker_stops_expiry_on_full_disks`.

**How it shows.** On full disks, a refused delete marker ends each lifecycle pass, so the rules free nothing. Delete some versions by id.

**The cause, by reading.** `Expirer::take_page` ends a pass at its first error, and the next pass begins at the same keys.

**A proposed fix.** Skip an expiry that is refused for lack of space. Nothing was tried yet.

**The test.** `test_rules_remove_versions_on_disks_too_full_for_markers` is expected to fail.
