# A date in 9999 made a list fail its hash

Script: `repro/open/stress-far_date_fails_exposure_hash`.

**Found by** a model-run test of large and odd input.

**How it showed.** With one imported version dated 9999-12-31, `exposure` said that the list was not the certified one.

**Cause.** The range hashed the stored number, but text ends on 9999-12-30, and the command hashes what it parses. `version_digest` had the same flaw, so a read of that version could be missed.

**Fix.** Both hash the date as it is shown.

**Rejected.** Refusing such a date would stop an import, and would not help a cluster that has one already.

**Left open.** A certificate that 0.2.0 issued for such a list keeps its hash.

**Test.** `test_an_imported_date_in_9999_does_not_spoil_the_exposure_list` and `a_date_that_text_cannot_carry_is_hashed_as_it_is_shown`.

**Expected failure.** `test_a_list_with_a_date_in_9999_matches_a_certificate_of_the_earlier_release` shows what is left, in a stored cluster that 0.2.0 wrote.
