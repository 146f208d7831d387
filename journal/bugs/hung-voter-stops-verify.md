# One voter whose disk hung made `audit verify` and `audit archive` fail

Found by a model-run test of the operator's tools.

**How it showed.** Both gave up after ten minutes, and named a sound voter.

**Cause.** The voter said from memory how its chains end, and so was asked to read them. That had an hour, and the API only ten minutes.

**Fix.** The check stops waiting for a voter that is down, after ten seconds, and for any other after nine minutes. It names that voter as not checked.

**Cost.** None.

**Test.** `a_voter_that_is_down_with_a_hanging_disk_is_named_and_not_waited_for`. It fails without the fix and passes with it, and on real processes both commands end in ten seconds. `audit verify` then exits 3, [as for any voter that is down](exit-0-when-not-reached.md).
