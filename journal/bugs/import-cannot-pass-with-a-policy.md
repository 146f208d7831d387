# An import could never exit 0 if a source bucket had a policy

Found by a model that followed the manual.

**How it showed.** Every run ended with one problem and exit code 1, as for a lost version.

**Cause.** Nothing let an operator accept the loss of a setting.

**Fix.** `--without SETTING` does, and the problem's line names it. It is still a problem by default, since applications may rely on the setting.

**Left.** A version with a website redirect or an event hold is still reported in every run.

**Test.** `test_what_cannot_be_carried_is_named_and_the_rest_arrives` failed before the fix.
