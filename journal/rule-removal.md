# Taking each rule out makes a named test fail

The rules were first patches, with a build for each. That took hours, so the set was never run whole, and the patches went stale. They are now
edits in `rules.toml` that all hang on one switch: 79 take one build and 27 s. That first whole run showed a test that passed without its fix:
`rotation-syncs`'s waited ten minutes, in which the node mended its files. [Finding removed fixes](finding-removed-fixes.md) has the later counts of seeds.

The rest is about the first patches. All 28 tests below passed with their rule and failed
without it. The last column counts the simulation's seeds that also failed, where they were run.

| Rule | What the patch does | Test that failed | Seeds that failed |
|---|---|---|---|
| 1 | The door admits records under a fenced version | store: `rule_1_writes_repairs_and_rewrites_alike_are_refused_under_a_fenced_version` | 66 of 300 |
| 1 | A fence counts as stored while earlier writes still run | store: `rule_1_a_fence_is_stored_only_when_earlier_writes_have_finished` | 17 of 300 |
| 2 | The new record is checked with its own data key, and not by a second key node | custodian: `rule_2_a_key_node_that_wraps_wrongly_spoils_no_copy` |  |
| 2 | The index moves even if it has left the old record | custodian: `rule_2_a_swap_does_not_bring_back_a_dropped_copy` |  |
| 2 | The old segment goes before the new one is synced | custodian: `rule_2_a_power_cut_or_crash_at_any_step_of_a_swap_loses_nothing` | 300 of 300 |
| 2 | The reserves stay as small as the disk was at the start | store: `rule_2_the_reserves_grow_with_the_disk` |  |
| 3 | A record that fails to open is skipped | custodian: `rule_3_a_record_that_does_not_open_is_replaced_or_blocks_while_the_rest_goes_on` |  |
| 4 | The survey passes though a chunk lacks copies | sim: `rule_4_a_chunk_that_no_disk_has_blocks_destruction_and_is_named_wherever_it_is` |  |
| 4 | Reports from most disks are taken for proof | sim: `rule_4_one_lone_old_key_copy_blocks_destruction_wherever_it_is` | 218 of 300 |
| 4 | A proof outlasts a move that may have left a chunk behind | sim: `rule_4_a_move_that_may_have_left_a_chunk_behind_voids_the_proof` |  |
| 5 | The old key may go before the voters hold the new one | control: `rule_5_the_new_key_is_on_every_reachable_voter_and_on_most` |  |
| 5 | A key node votes without its key files | raft: `rule_5_a_gated_voter_neither_votes_nor_campaigns` |  |
| 6 | A deleted version's chunks are forgotten at once | objects: `rule_6_a_download_outlasts_its_versions_deletion_until_the_grace_is_over` |  |
| 6 | A read whose segment is unlinked in flight fails | store: `rule_6_a_read_whose_segment_is_unlinked_in_flight_starts_again` |  |
| 6 | A copy that is rewritten while it is read for a peer counts as absent | custodian: `rule_6_an_export_that_outlives_its_key_starts_again` |  |
| 7 | A chunk is condemned because no row lists it | catalog: `rule_7_a_chunk_is_condemned_only_once_its_write_can_never_commit` |  |
| 7 | Repair drops chunks without their range's word | sim: `rule_7_an_upload_outlasts_any_number_of_scrubs_until_it_is_given_up` | 300 of 300 |
| 8 | A range takes writes while its bucket is being deleted | objects: `rule_8_a_range_that_was_found_empty_takes_no_write_while_the_delete_goes_on` |  |
| 8 | The range applies a delete without looking at the lock | objects: `rule_8_a_held_version_is_refused_where_the_delete_is_applied` | 287 of 300 |
| 9 | A retried commit is applied again | catalog: `rule_9_commits_apply_once_through_lost_replies_and_splits` | 63 of 300 |
| 10 | A store takes writes for a group that is moving | store: `rule_10_a_closed_group_takes_only_repairs_and_drains_after_its_last_write` | 0 of 600 |
| 10 | A former member drops its copies without offering them | sim: `rule_10_a_former_member_drops_nothing_that_the_members_lack` |  |
| 10 | The new member copies before the old ones know of the move | sim: `rule_10_a_move_takes_along_a_write_that_was_still_syncing` | 1 of 600 |
| 10 | A source that cannot read a copy counts as a witness of it | sim: `rule_10_a_source_that_cannot_read_a_copy_is_no_witness_of_it` |  |
| 11 | A disk that is behind its counter keeps its incarnation | sim: `rule_11_a_disk_from_before_the_job_is_noticed_and_spreads_nothing` | 57 of 300 |
| 11 | A disk that is being refilled counts toward a majority | sim: `rule_11_a_member_that_is_being_refilled_makes_no_write_durable` | 0 of 600 |
| 11 | Witnesses do not shun a leader that the restarted voter could not hear | raft: `rule_11_an_unheard_leader_cannot_count_a_forgotten_acknowledgement` |  |
| 11 | A restarted voter takes part without hearing from the others | raft: `rule_11_a_rolled_back_voter_waits_for_enough_witnesses` |  |

**What did not work at first.**

- The first patch for rule 2's check left its test passing. It ignored only a wrap that does not open, and the test's
  key node wraps the wrong key well. The patch was changed, not the test.
- Seeds missed rule 11's counter (0 of 200) until a cluster at rest had to have noticed every lost disk.
- Seeds still all but miss rule 10 and the refilled disk's vote, though they now count a chunk's copies after each
  write and move, and move half of the groups at once. Harm needs a write that reaches exactly the wrong two members
  within a few milliseconds. For those rules the evidence is the directed tests, and not the count of seeds.

Raft's test of shunning had been rewritten by its author after it passed without the fix. Checked here by a second
reader with a patch of their own, it failed in both runs.
