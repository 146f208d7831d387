# A long copy's answer lacked its version's id

Script: `repro/open/limits-long_copy_beside_versioning_change`. It was a noted limit, which a model-run test showed on processes.

**Shown.** Versioning was enabled after a copy's early 200. The copy made a version with an id, and its answer had none.

**Cause.** A commit that had been announced with an id was checked against the bucket's versioning, but one that had been announced with none was not.

**Fix.** From format 6 such a commit names the null id, and is refused if versioning is enabled by then. Committing it as the null version would replace a version that versioning now protects.

**Cost.** That copy fails, and must be sent again.

**Test.** `a_write_that_was_announced_with_no_id_never_gets_one`. The script wants `OperationAborted` from the client, which now sees [a broken answer](failed-copy-passes-for-success.md). So it was run with that code taken from the node's log.

**Expected failure.** `test_a_long_copy_outlasts_a_change_of_versioning` shows what is left. The copy ends with `OperationAborted`.
