# Each rare fault has a test that fails without its fix

The faults of 021fbf0 in rare orders of events are numbered D1 to D35, and their tests begin with those numbers.
Most of those tests cannot be built against 021fbf0, since they use the real node in the simulation, or calls that it lacks. So each was seen to fail
with its fix taken out of today's code: `tests/rule-removal/run NAME` runs the test with the fix and without. **None was run on 021fbf0 for this table.**

| Row | Test | Removal | With the fix taken out |
|---|---|---|---|
| D1 | `a_leader_hands_over_before_it_is_removed` | `leaving-leader` | A leader removes itself, and only unheard voters lose their clearance |
| D2 | `a_peer_that_crashes_during_a_recovery_does_not_help_the_unheard_leader` | `crash-clears` | A voter that has crashed forgets whom it had not cleared |
| D3 | `a_clean_stop_does_not_vouch_for_a_split_that_it_had_applied` | `stop-vouches` | A clean stop vouches for the child of a split that it had applied |
| D4 | `two_voters_that_forgot_do_not_vouch_for_each_other` | `suspect-log` | A voter with a damaged or unchecked log vouches for another |
| D5 | `no_snapshot_skips_a_split_whose_child_has_too_few_copies` | `early-snapshot` | A snapshot skips a split whose child has yet to commit |
| D5 | `a_split_fills_a_child_that_was_made_empty_before_it` | `empty-child` | A split leaves a child empty that its peers' calls have made |
| D5 | `a_child_that_has_had_a_leader_waits_for_no_other_group` | `missing-replica` | Only a leader makes a missing replica |
| D6 | `a_power_cut_before_the_first_answer_is_no_lost_disk` | `first-nonce` | An empty disk registers anew after a start that ended before its answer |
| D6 | `the_registration_of_a_dead_process_changes_nothing` | `late-start` | A dead process's registration counts as a new start |
| D7 | `a_disk_of_another_cluster_is_refused_before_it_can_be_elected` | `other-cluster` | A voter opens its replica without asking whose cluster the disk is |
| D8 | `a_crashed_voter_comes_back_beside_one_that_has_a_new_disk` | `lost-replica` | A node with a new disk does not answer for the replica that it lost |
| D8 | `a_missing_log_is_damage` | `missing-log` | A missing log counts as a new one |
| D9 | `a_node_is_settled_only_once_both_halves_of_a_split_have_its_new_disk` | `range-disks` | A range's voter counts whichever disk it is on |
| D10 | `a_voter_is_not_settled_or_relied_on_before_it_has_copied_the_audit` | `voter-copies-audit` | A voter is settled before it has copied the audit |
| D11 | `copies_that_a_full_disk_missed_are_counted_until_it_has_them` | `missing-copies` | Missing copies do not unsettle a node |
| D12 | `a_drain_that_would_crowd_a_zone_is_refused_unless_the_node_is_lost` | `drain-zones` | A drain may put two copies in one zone |
| D13 | `a_write_that_a_survey_missed_commits_only_with_a_majority_of_copies` | `open-writes` | A write that a survey missed commits without confirming its chunks |
| D14 | `an_eviction_surveys_every_group_that_the_node_has_ever_left` | `former-groups` | An eviction surveys only the groups that the node left after the order |
| D15 | `a_key_is_not_used_if_a_key_node_changed_its_disk_or_left_while_it_spread` | `key-holders` | A new key is used though a disk that stored it was replaced meanwhile |
| D16 | `a_late_copy_of_a_reprotection_orders_no_destruction` | `late-copy` | A late copy of a reprotection orders a destruction |
| D16 | `a_repeat_means_the_tenant_that_it_first_meant_though_another_has_the_name` | `order-namesake` | A repeated order means whichever tenant has the name now |
| D17 | `a_node_without_a_lease_seals_nothing` | `rewrite-needs-lease` | A rewrite needs no lease |
| D18 | `a_node_is_drained_only_once_its_disk_is_empty_and_then_is_not_outstanding` | `drained-when-empty` | A node is drained before its disk is empty |
| D19 | `a_backup_reads_one_state_in_pieces_while_it_changes` | `backup-pieces` | A backup gets control's state in one reply |
| D20 | `clocks_that_are_behind_shorten_no_default_retention` | `own-clock` | Default retention starts by the gateway's clock alone |
| D21 | `a_copy_onto_itself_never_brings_back_what_was_overwritten_or_deleted` | `copy-onto-itself` | A copy onto itself commits whatever has become of its source |
| D22 | `a_commit_that_is_held_up_does_not_outlast_its_access_key` | `commit-warrant` | A range's leader logs a commit whose access key is revoked |
| D23 | `a_page_that_ends_at_a_null_version_goes_on_from_there_though_that_is_overwritten` | `null-marker` | A page that ends at a null version is marked by that id |
| D23 | `an_upload_completes_though_a_part_is_sent_again_meanwhile` | `part-again` | A completion fails because a part was sent again |
| D24 | `the_keys_that_a_voter_held_lapse_with_its_start_and_with_its_own_word` | `key-report` | What a voter once held, it counts as holding for good |
| D25 | `a_rotation_erases_no_file_whose_successor_failed_to_sync` | `rotation-syncs` | A rotation takes a file that reads back for one that is synced |
| D25 | `the_old_root_key_stays_while_a_file_under_it_cannot_be_read` | `root-key-stays` | The old root key goes though a file under it could not be read |
| D26 | `a_key_is_not_used_if_a_key_node_changed_its_disk_or_left_while_it_spread` | `key-holders` | A new key is used though a disk that stored it was replaced meanwhile |
| D26 | `a_disk_that_has_not_registered_does_not_count_toward_a_new_key` | `unregistered-holder` | A disk stores new keys before its node has registered |
| D27 | `a_revocation_outwaits_the_lease_of_an_earlier_start` | `earlier-lease` | A revocation does not outwait the lease of a node's earlier start |
| D28 | `a_key_that_was_erased_from_a_full_disk_is_not_fetched_again` | `roster-saved` | An erasure is reported though the roster was never saved |
| D29 | `a_repair_does_not_replace_a_damaged_chain_with_a_shorter_one` | `shorter-chain` | A repair replaces a damaged chain with any sound one |
| D30 | `two_of_five_voters_do_not_commit` | `audit-majority` | Two voters commit an audit entry, however many there are |
| D31 | `a_former_member_keeps_its_last_copy_though_a_restarted_witness_forgot_its_damage` | `witness-index` | A witness vouches for a copy from its index |
| D32 | `a_flipped_bit_in_the_last_record_does_not_pass_for_a_torn_write` | `torn-write` | A bad record that no footer lists is taken for a torn write |
| D33 | `a_refill_notices_that_its_source_has_restarted_with_unread_segments` | `source-restart` | A fill does not ask again whether its source has restarted |
| D34 | `a_copy_counts_again_once_the_disk_gives_it_again` | `failed-read` | A copy whose read has failed once is never read again |
| D35 | `a_chunk_dropped_after_its_swap_stays_dropped_though_the_source_is_left` | `replaced-record-dropped` | A record that is replaced is not logged as dropped |

## Suspected faults

Each is guarded against now, and was checked in the same way.

| Suspicion | Test | Removal | With the fix taken out |
|---|---|---|---|
| An eviction while a key spreads leaves it on a minority | `a_key_is_not_used_if_a_key_node_changed_its_disk_or_left_while_it_spread` | `key-holders` | A new key is used though a disk that stored it was replaced meanwhile |
| A start uses a root key that is not synced | `a_start_syncs_the_root_key_and_the_files_that_it_finds` | `root-key-unsynced` | A start uses a root key that may not be synced |
| A group counts as filled with one copy left | `a_group_that_moved_in_doubt_is_not_settled_until_its_chunks_are_confirmed` | `doubt-settled` | A group that was filled in doubt is settled with no survey |
| The same, after two disks went at once | `a_write_that_only_two_replaced_disks_have_is_missed_and_comes_back_with_one` | `doubt-last-witness` | A refill from a group's last witness leaves no doubt |
| A reload buries a sound record | `of_a_late_record_and_a_later_copy_a_reload_keeps_a_sound_one` | `reload-buries` | A reload keeps the newer of two records, sound or not |
| Diverging images keep a stale clean report | `rule_11_an_image_that_counted_on_alone_does_not_pass_for_a_later_start` | `images-diverge` | A start counts on from its disk's counter |
| A node that loses `segments/` stays a witness | `rule_11_a_witness_that_has_lost_only_its_segments_does_not_start_as_one` | `lost-segments` | A witness whose folder of segments is gone starts as if it were empty |
| The walk skips subfolders | `rule_4_a_walk_goes_through_subfolders` | `walk-subfolders` | The walk skips subfolders |
| A clock that is behind frees chunks early | `a_leader_whose_clock_is_behind_does_not_shorten_the_grace_of_deleted_chunks` | `grace-clock` | The grace of deleted chunks begins by the leader's wall clock |
| A gateway keeps an old secret | `a_secret_is_cached_until_its_access_key_is_made_again_under_the_same_id` | `secret-cache` | A secret is cached by its access key's id alone |

## What the run showed

Nine rows and eight suspicions had no removal before. Of 51 removals, three did not behave at first:

| Removal | Why | Change |
|---|---|---|
| `rotation-syncs` | Its test passed without the fix, also when the retry read the page cache | A new test looks at the disk before the node has mended it |
| `empty-child` | The child got its state another way | A new test, in which only the split can |
| `earlier-lease` | Its test failed with the fix too: a test double lacked a new call | The double was mended |

D22's first half, a body that arrives after the revocation, has `test_a_body_that_outlasts_its_access_key_has_no_effect` among the clients' tests, which have no removals.
