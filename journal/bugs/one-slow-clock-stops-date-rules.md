# One storage node's slow clock delayed every `Date` rule for good

Found by a model-run test of the fix for [rules that acted early](rule-acts-early-after-fast-founding.md), which brought it in. It has no script in `repro/`.

**How it showed.** One storage node of five had a clock 200 days behind, and after an outage was up 12 s before the others. From then on no `Date` rule acted until 200 days after its date.

**Cause.** Control took the lead from the median clock of the nodes that were up, which was that one. Other leads fall again when more nodes come, but the rules' lead never falls.

**Fix.** The rules' lead has a command of its own, and rises only as far as most of all storage nodes show it, those that are down included.

**What failed on the way.** The first fix held back the one command that carried the lead for rules and for credentials. A model-run test then corrected a founding's 30 h with two of four storage nodes up. A token and an access key that were made for 8 h were expired at once, and stayed so.

**What that fix let in.** If the clocks of a fast founding were corrected while half the storage nodes were down, and were fast again before most were back, the rules never learned of the correction, and acted early.
So the lead also rises as far as most key voters and most running storage nodes show it. One machine's clock still cannot raise it. `test_no_rule_acts_early_though_most_storage_nodes_missed_a_correction` fails without that, and `rules_learn_of_a_correction_that_half_the_storage_nodes_miss` has the arithmetic.

**Cost.** A correction that no running storage node sees is still not noted. [Slow clocks on most nodes](slow-clocks-delay-date-rules.md) still delay the rules.

**Tests.** `the_lead_of_rules_rises_only_on_the_clocks_of_most_of_all_storage_nodes` fails without the majority. `test_a_new_key_is_not_expired_though_half_the_nodes_missed_a_correction` failed in seven runs of seven with the first fix, and passes now.
