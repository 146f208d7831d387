# During an upgrade, a witness of 0.1.0 vouched for what it had not read

Found by reading [the fixes for failed reads](../unknown-is-not-absent.md) beside that release's code.

**How it could show.** A former member dropped a copy that it could not read for the moment, because a witness called its own sound. One of 0.1.0 says so from its index, even if the copy has rotted.
And a fill missed the restart of such a source, which does not name its start.

**Fix.** Under format 1 a former member keeps its damaged copies, and a fill takes a source's start from the view.

**Cost.** A drain or a job that meets such a copy waits for the end of the upgrade.

**Tests.** `a_damaged_copy_is_not_dropped_on_the_word_of_a_witness_that_may_not_have_read_its_own` and `a_fill_notices_the_restart_of_a_source_that_does_not_name_its_start`.
Their peers are stand-ins; it was not shown on a process of that release.
Seen to fail with the fix switched off, and to pass with it.
