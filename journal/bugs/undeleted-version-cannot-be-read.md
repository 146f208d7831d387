# A version that was imported again could be neither read nor deleted

Script: `import-undeleted_version_cannot_be_read.py`.

**Cause.** A deleted version's row in `Sequences` stays, for listings. If the version came again at the place that its id names, no new row replaced that one, and lookups by id went to the old place.

**Fix.** A lookup prefers the place that the id names if the version is there, which also mends rows that are already wrong. Reads do so at once. A command does so only if it has `knows_reimports`, from format 7, since a replica of 0.3.0 would miss the version.

**The same kind, in evidence.** `read` in an exposure list goes by bucket, key, id and date. A version with an id that is imported again is the same version, so it rightly keeps its reads. But many sources date to the second, so two null versions of one key could share all four, and the later inherited the earlier's read. The later one gets a further millisecond, which no S3 answer shows.

**Tests.** `a_version_that_comes_again_at_the_place_that_its_id_names_is_found_there` and `null_versions_of_one_second_get_dates_of_their_own`.

**The fix first let replicas differ in format 6.** One check of an import used the mended lookup. So a new replica refused a second import of such a version, if a client had changed it, while a replica of 0.3.0 stored it. Found by reading. A command of format 6 now looks where 0.3.0 does, everywhere. `an_import_of_format_6_overlooks_a_changed_version_whose_place_is_outdated` fails without that.
