# The source of a running copy was `read: false`

A model suspected it from the code. It has no script.

**How it showed.** A long copy had been answered 200 and was reading its source, while the exposure list said that the source had not been read.

**Cause.** Such a copy is recorded when it ends, so that its record has the true outcome.

**Fix.** From format 6 its early answer also leaves a note, which is continued as a download's record is. The note counts as a read, and listings leave it out, so the copy still has one record. A copy with no answer yet has no note, like any other request.

**Test.** `test_the_source_of_a_copy_that_still_runs_counts_as_read`.
