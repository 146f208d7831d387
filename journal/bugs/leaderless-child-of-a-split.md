# A split's child had no leader, though most voters were up and none had crashed

External scripts: `catalog-slow_split_leaves_range_leaderless`, `catalog-missed_split_after_clean_stops`.

**Found by** a model-run test of the catalog.

**How it showed.** With one of three nodes down, half of a range's objects timed out until that node returned. It took a slow disk during
a split, or a split while another node was stopped for maintenance.

**Cause.** A replica that peers' calls had made recovered as if its node had crashed, which needs every other voter. Only `Host::create` asked
the parent whether the split was new. A clean stop also moved the parent's floor up to the end of its log, so a split that was logged but not
yet applied counted as old.

**Fix.** A range keeps its parent and the split's index, and names them when it answers a recovery. A founder ends its recovery as soon as its
own replica of that parent shows no crash since the split. It keeps its vote, and has cleared nobody. From format 4 a clean stop records
each replica's floor.

**Not taken.** Trusting a clean stop whose log lacks the group: an earlier rollback may have lost it. Naming the parent in invitations: the answers to a
recovery already come from the same peers, and one check then serves the slow split too.

**Later.** From format 6 a snapshot names the parent too, which `a_child_that_came_as_a_snapshot_names_its_parent_from_format_6` checks. The previous release could not read that piece.

**Left.** A child whose live voters all got it as a snapshot before format 6, or applied the split under a release that kept no parent, waits as before. Nothing has the split's index then.

**Tests.** `a_founder_that_is_slow_to_split_needs_no_word_from_a_node_that_is_down`, `a_founder_that_slept_through_a_split_recovers_only_if_it_has_crashed`
and `a_split_that_was_logged_before_a_clean_stop_is_still_new_after_it`, each seen to fail without the fix and pass with it. The model has both rules.
Both scripts held.

**Expected failure.** `a_child_elects_a_leader_though_no_running_voter_knows_its_parent` shows what is left. It takes the parent out of the one running voter's replica by hand. With the parent left in, the same steps elect a leader.
