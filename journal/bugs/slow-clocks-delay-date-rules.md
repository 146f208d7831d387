# One spell of slow clocks makes `Date` rules late for good

Found by a model-run review of the fix for [rules that acted early](rule-acts-early-after-fast-founding.md), which brought it in. It has no script in `repro/`.

**How it shows.** Most storage nodes run for a moment with clocks that are five days behind, and are corrected. A rule that is set afterwards, with yesterday's `Date`, does not act, and one with a date six days ago does. Imported versions under rules of days go by the same clock. Neither `x-amz-expiration` nor `status` shows the delay.

**Cause.** Rules take off the least time the highest lead that it has ever had over most storage nodes' clocks.

**Why it takes an order.** Control sees the same readings in two histories. In one, the clocks were right at the founding, slow for a while, and are right again. In the other, they were fast at the founding, right for a while, and are fast again. Acting on time in the first deletes early in the second. A late delete can be made up for, and an early one cannot.

| Option | Verdict |
|---|---|
| Let the lead fall when the clocks come forward | Brings the early deletes back |
| Let it fall once they have stayed forward for long | A hardware clock in local time can stay wrong for months |
| An order by which the operator says that the clocks are right | Chosen, since it brings the missing fact |

**Fix.** `status` shows `rules-late` from a delay of an hour, and `node confirm-clocks` lowers the rules' lead to the present one. A restore from an earlier backup brings the delay back, and the warning with it.

**Test.** `test_a_date_rule_acts_on_time_after_a_spell_of_slow_clocks`.
