# JSON output had raw control characters

**Found by** a model-run test of odd names.

**How it showed.** `access-log --json` printed DEL and the C1 controls of an object's name as they were, which a terminal may obey.

**Cause.** JSON needs only the C0 controls escaped.

**Fix.** `output::json` escapes the others too, for every command's `--json` and for exposure lists. The text parses to the same values.

**Test.** `json_has_no_raw_control_character_and_reads_back_the_same`.
