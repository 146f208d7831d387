# Two tokens were added under one name

External script: `repro/open/leads-two_tokens_are_added_under_one_name`. Found by a model-run test of the admin API.

**How it showed.** Two additions at once both got 200, and only the later token worked.

**Cause.** Only the key node checked the name, before it passed the order on.

**Fix.** From format 6 the state machine makes the same check.

**Cost.** None.

**Test.** `no_token_replaces_another_and_the_last_unlimited_one_stays`.
