# One storage node's slow clock delayed every `Date` rule for good

Found by a model-run test of the fix for [rules that acted early](rule-acts-early-after-fast-founding.md), which brought it in. It has no script in `repro/`.

**How it showed.** One storage node of five had a clock 200 days behind, and after an outage was up 12 s before the others. From then on no `Date` rule acted until 200 days after its date.

**Cause.** Control took the lead from the median clock of the nodes that were up, which was that one. Other leads fall again when more nodes come, but the rules' lead never falls.

**Fix.** A lead that would raise the rules' lead is noted only as far as most of all storage nodes show it, those that are down included. The leader decides that, so the logged command is unchanged.

**Cost.** One command carries the lead for rules and for credentials. So if the clocks of a fast founding are corrected while most storage nodes are down, control notes that only once most are back. Until then, new presigned URLs, and new keys and tokens that expire, are judged by the founding's clock, and may be refused early. If the clocks are fast again before most are back, the rules never learn of the correction.

[Slow clocks on most nodes](slow-clocks-delay-date-rules.md) still delay the rules.

**Test.** `the_lead_of_rules_rises_only_on_the_clocks_of_most_of_all_storage_nodes`.

**Still open.** A model-run test of this fix found that the early refusal lasts. With two of four storage nodes up after a correction of 30 h, a token and an access key that were made for 8 h were expired at once, and stayed so once all nodes were back, in both runs. A credential takes its lead when it is made, and that can only fall. Only the rules' lead should wait for a majority.

**Expected failure.** `test_a_new_key_is_not_expired_though_half_the_nodes_missed_a_correction` failed in seven runs of seven with this fix, and passed once without it.
