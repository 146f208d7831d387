# An import could never exit 0 if a source bucket had a policy

Found by a model that followed the manual.

**How it showed.** Every run ended with one problem and exit code 1, as for a lost version.

**Cause.** Nothing let an operator accept the loss of a setting.

**Fix.** `--without SETTING` does, and the problem's line names it. It is still a problem by default, since applications may rely on the setting.

**A second fix.** A version with a website redirect or an event hold was still reported in every run. `--without` now takes those too. `test_a_redirect_and_an_event_hold_are_named_until_each_is_accepted` shows it.

**Disproved.** A redirect from MinIO or SeaweedFS seemed to be dropped with no line. Both take the header in a PUT, and neither returns it from a HEAD or a GET, so the import loses nothing that a client could read. `test_these_sources_keep_no_redirect_that_could_be_reported` checks that.

**Test.** `test_what_cannot_be_carried_is_named_and_the_rest_arrives` failed before the fix.
