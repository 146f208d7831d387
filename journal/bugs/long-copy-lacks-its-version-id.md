# A long copy's answer lacked its version's id

Script: `repro/open/limits-long_copy_beside_versioning_change`. It was a noted limit, which a model-run test showed on processes.

**Shown.** Versioning was enabled after a copy's early 200. The copy made a version with an id, and its answer had none.

**Cause.** A commit that had been announced with an id was checked against the bucket's versioning, but one that had been announced with none was not.

**Fix.** From format 6 such a commit names the null id, and is refused if versioning is enabled by then. Committing it as the null version would replace a version that versioning now protects.

**Cost.** That copy fails, and must be sent again.

**Test.** `a_write_that_was_announced_with_no_id_never_gets_one`. The script wants `OperationAborted` from the client, which now sees [a broken answer](failed-copy-passes-for-success.md). So it was run with that code taken from the node's log.

**Why the failure has no fix.** The id is a header, and has been sent. After an enabling, a new id makes that answer false, and the null id either replaces a protected version or appears after the enabling has returned. After a suspension, the announced id adds a version where the bucket's owner was promised a replacement. The commit cannot be made to come first either, since the change would wait for every running copy. Only a failure is true, and the copy can be repeated.
Other clients get no early answer since [some take any 200 for a success](failed-copy-passes-for-success.md).

**Expected failure.** `test_a_long_copy_outlasts_a_change_of_versioning` shows what is left. The copy ends with `OperationAborted`.
