# Refused marker stops expiry

A model-run test of S3 found it, with `repro/open/s3-refused_marker_stops_expiry_on_full_disks`.

**How it showed.** On full disks, a refused delete marker ends each lifecycle pass, so the rules free nothing. Delete some versions by id.

**The cause.** `Expirer::take_page` ended a pass at its first error, and the next pass began at the same keys. The removal of a lone marker also counted as growth.

**The fix.** Once an expiry is refused for lack of space, the pass goes on and asks for no more markers, whose refusals would fill the access log. Only the expiry of a current object counts as a new marker.

**The cost.** One more lookup for such an expiry, while disks are short.

**The test.** `test_rules_remove_versions_on_disks_too_full_for_markers` failed without the fix and passes with it. The script and its control hold. `the_removal_of_a_lone_marker_needs_no_space` has the second case.
