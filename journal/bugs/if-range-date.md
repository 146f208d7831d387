# A resumed download joined two versions

External script: `leads-if_range_date_splices_versions`. Found by a model-run test of suspected bugs.

**How it showed.** An object was overwritten within its first second, and `If-Range` with the date got the rest of the new one.

**Cause.** Dates were compared in whole seconds, and nothing tells whether a second had two versions.

**Fix.** A date there never matches, as RFC 9110 asks of a server that cannot tell.

**Cost.** A client that resumes by date gets the whole object again.

**Test.** `test_a_download_is_not_resumed_by_a_date`. It fails without the fix and passes with it, and the script holds.
