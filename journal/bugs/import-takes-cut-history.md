# From SeaweedFS, a key at a page's end never got its older versions

Found by a model-run test of the import.

**How it showed.** Of 1,081 versions, 19 were reported in every run as older than what Keyfall had.

**Cause.** SeaweedFS fills a page folder by folder, sorts it, and goes on after the last key in that order. The key at which the page was full loses its older versions. The cross-check found them, but only after the newer ones were appended.

**Fix.** Before they are copied, two keys of each page are listed by themselves: the last in the order of folders, and the one that the page before ended with.

**Not chosen.** Listing every key by itself, which is one more listing for each.

**Cost.** Up to two more listings for each page of a versioned bucket.

**Test.** `test_a_history_that_seaweedfs_cuts_short_arrives_whole` failed before the fix.
