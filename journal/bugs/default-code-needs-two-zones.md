# The default code loses large objects with the larger of two sites

**Found by** a model's reading of the journal.

**How it showed.** Nine nodes in three zones get 3+3. If two of those zones are one site, the other site has two shards of each chunk, and three are needed.

**Cause.** `init` sees zones, and cannot know which share a site. The manual tells such users to set `code=copies`.

**Proposed fix.** Have `init` learn the sites, or choose a code only when it is asked to.

**Test.** `test_the_smaller_of_two_sites_has_enough_of_a_large_object` is expected to fail.
