# After an import, a rule removed a version early

Found by a model-run test of the promises.

**How it showed.** A user of the source took back a delete marker, and later overwrote the key. The operator deleted the marker that the next run named. A rule of 60 days then removed the overwritten version after 4.

**Cause.** A removed version hands its date down to the one below, as the start of its noncurrent days. But in the source that one had been current again until the overwrite.

**Fix.** A date that was handed down from an imported version counts for nothing, and the next newer version's counts. The search goes by that at once, which also mends the rows that are stored. From format 8 the range checks it too, and lets a later date take such a one's place.

**Not chosen.** Handing no date down in a closed bucket. That misses `--undelete`, a delete after `--open`, and every row that is stored already.

**Cost.** If a client deletes an imported noncurrent version, the one below expires later than it did.

**Test.** `a_version_that_the_source_took_back_makes_no_older_one_expire_early`, and the two after it.
