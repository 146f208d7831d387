# Over half of the nodes were marked as limping

Script: `collapse-marks_pass_a_third`. Found by a load test on 492 machines, where up to 332 were marked, and 495 of 497 after a power cut.

**How it showed.** With a changing quarter of 24 nodes stalling, 12 to 14 were marked at once. Half the gateways failed `/readyz`, and ranges changed leaders three times as often as the stalls needed.

**Cause.** The cap of a third counted one look's findings. Each mark lasted ten seconds longer, and none of those was counted.

**Fix.** `planner/limping/places.rs` gives [a third of the nodes a place](../places-for-marks.md), after every look. A mark keeps its place for ten seconds, and free places go to the dire symptoms first. A place that is left stays vacant for 3 s. A first fix spared nodes that answer no probe from the cap. But a probe that waits over a second counts as unanswered, so an overload still got nearly all marked.

**Cost.** While all places are taken, a node that begins to limp waits up to 13 s for its mark. Calls avoid it meanwhile by their own scores.

**Tests.** `marks_stay_within_a_third_and_move_slowly_whoever_is_accused` had 215 marks among 500 nodes in its third turn. After the first fix, `a_slow_spell_gets_at_most_a_third_marked` had 93 of 100, and now has 34. `no_reports_outages_or_changes_of_leader_get_over_a_third_marked` draws every symptom at random.
