# A paged listing gave a null version twice

Found by a model-run test of the S3 clients.

**How it showed.** The key that ended a page was deleted and written again before the next.

**Cause.** A key with no version numbers them from 1 again, so the new one lay after the marker.

**Fix.** A marker that stands for the null version skips that key's null version.

**Cost.** None that was seen.

**Test.** `a_null_version_that_ended_a_page_is_not_listed_again_once_deleted_and_written`. It fails without the fix and passes with it.
