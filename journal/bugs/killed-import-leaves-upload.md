# A killed import left an upload that was billed

A model found it by reading.

**How it showed.** A run was killed in an object with parts, which the source then deleted. The upload stayed after `--final`.

**Cause.** Only another copy of the same key aborted it.

**Fix.** Each run that may change the bucket first aborts all uploads of imports, and so does the bucket's opening.

**Cost.** A second run that is under way begins its large objects anew.

**Test.** `test_a_killed_runs_upload_ends_with_the_move_and_a_clients_stays`.
