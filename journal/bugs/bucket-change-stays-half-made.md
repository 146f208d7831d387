# A bucket's change stayed half made once its request was dropped

Found by a model-run test of the S3 clients.

**How it showed.** After a kill or a hang-up, some ranges kept versions and others did not. A dropped deletion of a bucket with objects stayed armed, and a later listing carried it out once the bucket was empty.

**Cause.** Only a request that read the home finished a change, and small writes never read it.

**Fix.** Every two seconds a node looks for unsettled homes in the ranges that it leads, and its gateway finishes them. Until then the ranges can still differ, as they do while any change runs.

**What failed on the way.** The new timer shifted the simulation, which then showed [a stale standing](renewal-outlasts-its-lease.md).

**Cost.** One background scan of the homes in each led range that has changed.

**Test.** `a_change_whose_request_was_dropped_ends_unasked`. It fails without the fix and passes with it.
