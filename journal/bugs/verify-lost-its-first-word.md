# `certificate verify` no longer printed `Valid:`

Found by a model that compared the reference pages with 8b37ca8.

**Cause.** Attestations changed the first words to `Valid and attested:` or `Valid signatures, NOT ATTESTED:`, which broke scripts for no gain. The exit code and the JSON called both valid.

**Fix.** The line begins with its old sentence, and ends with `Attested.` or `NOT ATTESTED.`

**Test.** `a_verdict_begins_with_the_word_that_scripts_look_for` failed before the fix.
