# An hour was complete though the clocks had jumped

Found by a model-run test of the promises.

**How it showed.** The clocks jumped three days and came back. The hour had 2 of 32 requests, and said `complete`.

**Cause.** Counts go under the hour that the clock shows, and nothing marked the hours in which the spell really lay.

**Fix.** A gateway compares its clock with the monotonic one, and notes each step ahead among its counts. Steps back show in its segments' dates. The hours that a step ahead skips are incomplete, unless a step back lets them pass again.

**Not chosen.** Control's notes of steps, which miss those during an election or a restart. Marking every hour between a step's two ends for good, which after a jump by a year would leave no hour to bill for a year.

**Cost.** A gateway that starts also compares the time since its clean stop with its machine's boot clock. But clocks that are set ahead across a reboot of every machine still look like downtime until they are corrected, and no reading can tell the two apart. Hours that have closed by then stay as they are, unless the clocks go back into them.

**Test.** `test_an_hour_in_which_the_clocks_jumped_is_not_complete`, `test_hours_that_the_clocks_skip_while_the_cluster_is_down_are_not_complete`, and `a_spell_of_wrong_clocks_is_doubted_wherever_it_lay_and_the_hours_after_it_are_not`.
