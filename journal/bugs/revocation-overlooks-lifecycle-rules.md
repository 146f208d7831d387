# A revocation overlooked lifecycle rules

A model-run test of clients found it, and one of the operator's tools suspected the second case.

**How it showed.** A key set a rule, and then made 500 changes that enabled none. `access-key revoke` said nothing of the rule. It was as silent once the rule's entry had been archived.

**Cause.** The command read one page of the audit, and took an empty list for "none".

**Fix.** It reads page after page for its 2 s, and shows what it has found. It says so if the search did not end, or if the audit has been archived or restored.

**Cost.** After the first archive or restore, every revocation prints that doubt.

**Tests.** `test_a_revocation_names_a_rule_behind_a_page_of_later_changes` and `test_a_revocation_says_that_it_has_not_searched_the_archived_audit`.
