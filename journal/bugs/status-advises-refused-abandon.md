# `status` advised an abandonment that was refused

A model-run test of the operator's procedures found it, with `repro/open/operator-status_advises_refused_abandon`.

**How it showed.** With one of three voters restored, `status` advised abandoning the other two. That order was refused, and advised only to start one of the lost nodes.

**Cause.** `waiting_audits` offered `abandon` for all voters that were down, though most must remain.

**Fix.** If too few would remain, `status` says how many voters to add first. The refusal names that way too.

**Cost.** None.

**Tests.** `test_status_advises_no_abandonment_that_is_refused` and `status_offers_to_abandon_voters_only_if_most_remain`.
