# After a founding under fast clocks, a rule deleted objects before their date

Found by a model-run test that looked for earlier bugs' mistakes elsewhere. It has no script in `repro/`.

**How it showed.** The clocks were eight hours ahead at the founding, were corrected, and later were ahead again, as with a hardware clock in local time. An object under a `Date` rule, and an imported version under a rule of days, were gone four hours before their `x-amz-expiration`.

**Cause.** Those two are compared with the least time, which keeps the founding's error. Only keys, tokens and URLs had that error taken off.

| Option | Verdict |
|---|---|
| Take off the present lead over the wall clocks | It is zero again once the clocks are ahead |
| Store the lead with each rule | Misses a rule that is set while the clocks are ahead |
| **Take off the highest lead that control has ever noted** | Chosen |

**Fix.** Control keeps that lead among the credentials' leads, so the view has no new field. It begins with format 6.

**Cost.** Nothing can tell a correction from clocks that were wrong for a while. After such a fault, dates and imported versions are late by its size, for good. An earlier date makes up for that. Clocks that were reset to a year before 2025 are passed over, or one flat battery could stop those rules for decades.
Clocks that have been ahead ever since the founding cannot be noticed at all.

**Tests.** `test_no_rule_acts_early_when_clocks_are_again_as_fast_as_at_the_founding` fails without the fix and passes with it. `rules_keep_the_highest_lead_of_clocks_that_may_have_been_right` has the arithmetic.
