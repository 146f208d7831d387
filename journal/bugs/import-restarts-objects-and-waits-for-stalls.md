# An import restarted an object for one part, and waited hours for a stalled source

Script: `import-one_refused_part_restarts_the_object.py`.

**Cause.** A key had 16 tries in all, and any failure ended a try. A transfer's only deadline allowed 32 KiB/s, which is nine hours for each GiB.

**Fix.** Each part's HEAD, each part's copy and the completion have tries of their own, and a step that has used them up is not repeated by its key. A key's tries begin anew with each version that arrives, and those of `--verify` with each byte, since it reads on with a range. A download ends after 30 s of silence, and an upload after 60 s. Such a try counts as four. A broken download is blamed on the source, and not on the upload that it fed.

**Left.** An object that the source has in one piece is one part, so it begins again.

**Tests.** `test_only_the_part_that_failed_is_fetched_again`, `test_a_key_gets_more_tries_with_each_version_that_arrives`, `test_verify_reads_on_from_where_the_source_broke_off`, and the two of stalls in `s3-client`.
