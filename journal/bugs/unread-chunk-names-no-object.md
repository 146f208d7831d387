# A chunk that was only in an unread segment blocked a job, and no object was named

Suspected by a model-run reading, then shown in the simulation. It has no script.

**How it showed.** `status` named the node and its file, but not what would be lost with them.

**Cause.** The [survey that may give such a segment up](bad-block-stops-job.md) had found the chunk lacking, and no report showed its findings.

**Fix.** The job's blockers name those objects, as `too-few-copies`. They are not called `no-good-copy`, whose advice is to delete, since the disk may read again.

**Seen on the way.** If the peers have damaged copies, their sweeps do say `no-good-copy`, beside the node's trouble. Nobody can tell whether that error will pass, so the word stays. Its advice now says to mend that node first.

**Cost.** None that was seen. Before format 4 there is no such survey, and only the file is named.

**Test.** `a_job_names_the_object_of_a_chunk_that_is_only_in_unread_segments` fails without the fix and passes with it.
