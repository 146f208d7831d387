# Faults that other stores have had, and the test for each

The list comes from public reports about re-keying stored data. None was reproduced on the store that had it.
The tests marked \* were written or extended for it; the rest existed. "Scenarios" are in
`crates/tools/sim/tests/scenarios`, "clients" in `tests/clients`, and "seeds" is the seeded simulation.

| Report | Fault | Test |
|---|---|---|
| rustfs 5618 | A new data key beside the old ciphertext | Clients: `test_versions_and_holds_are_unchanged_by_a_job_under_traffic_and_a_restart`. Seeds open every replica from its files |
| minio 6331 | The new key was not saved | Custodian: `rule_2_a_power_cut_or_crash_at_any_step_of_a_swap_loses_nothing` |
| rustfs 5578 | An older node dropped a field of a key record | Keys: `a_key_file_of_a_later_release_is_refused_and_left_alone`. Disk: `a_later_format_is_not_taken_for_damage` |
| atlas 62 | The check for "empty" looked in one place | Scenarios: `rule_4_one_lone_old_key_copy_blocks_destruction_wherever_it_is`\*, `rule_4_a_chunk_that_no_disk_has_blocks_destruction_and_is_named_wherever_it_is`\* |
| tikv 15768 | A file named a key that the node lacked | Keyfall: `rule_5_every_written_chunk_keeps_its_key_while_key_nodes_crash_and_lose_disks`. Keys: `rule_5_a_new_key_is_synced_on_a_majority_first` |
| tikv 9886 | A full disk spoiled the keys | Scenarios: `a_disk_that_fills_during_a_sweep_and_a_restart_lose_nothing`\*. Keys: `a_node_with_a_full_disk_starts_erases_and_catches_up_later` |
| akash console 3942 | The rewrite overwrote a concurrent change | Scenarios: `a_swap_undoes_no_overwrite_delete_or_hold`\*. Custodian: `rule_2_a_swap_does_not_bring_back_a_dropped_copy`, `rule_2_a_second_revocation_may_overtake_the_first_at_any_step` |
| k3s 6824 | One edit failed the whole pass | Seeds: five hot keys a bucket are overwritten and deleted through every job |
| rustfs 5518 | Racing orders moved a key's state backwards | Seeds: orders overlap, and `check_key_states` sees each commit. Control: `a_retried_order_acts_once` |
| rustfs 5520 | A disabled key stayed usable elsewhere | Keyfall: `a_gateway_that_slept_through_the_revocation_stores_nothing_under_the_old_key` |
| cockroach 74804 | Idle files kept their old key | Keyfall: `the_leaked_key_opens_everything_before_the_job_and_nothing_after` |
| cockroach 80171 | A restart switched rotation off | Control: `a_schedule_rotates_keys_by_itself_also_after_a_restart_of_control`\*, `a_job_outlasts_a_crash_of_everything`\* (the deadline). Scenarios: `a_job_resumes_unasked_after_a_power_cut_of_everything_in_any_phase`\* |
| rustfs 5595 | A scan saw only its first page | Catalog: `rule_4_a_survey_names_a_lone_copy_until_it_is_mended_or_deleted` (3,000 rows across batches and splits, not pages of 2) |
| rustfs 5692 | A returning node's stale copies went unseen | Scenarios: `a_node_that_missed_changes_and_a_sweep_holds_up_destruction_and_catches_up`\* |
| rustfs 8007 | Repair overlooked a stale drive | Scenarios: `rule_11_a_disk_from_before_the_job_is_noticed_and_spreads_nothing`\* |
| vault 2893 | The new key leaks through the old | Keyfall: `the_leaked_key_opens_everything_before_the_job_and_nothing_after` |
| minio 7399 | Write-once mode refused re-keying | Clients: `test_locks_and_identity_are_the_same_before_during_and_after_a_job`\* |
| rustfs 2473 | Retained objects became deletable | The same test: by version id, in bulk, and behind delete markers |
| minio 7000 | ETags and metadata changed | The same test: every field of the answer, under an earlier `If-Match` |
| ceph 51842 | A lagging replica needed a visible change | Scenarios: `a_node_that_missed_changes_and_a_sweep_holds_up_destruction_and_catches_up` |
| seaweedfs 6548 | Chunk framing was stored as content | Clients: `test_boto3_transfers`, `test_aws_cli`, `test_bad_requests_are_refused_and_change_nothing` |
| dynamodb-encryption 6 | The key service was throttled | Key client: `a_key_service_capped_at_100_calls_a_second_still_serves_1000_cold_reads_a_second` (reads only: no sweep runs beside them) |
| minio 9220, 14627 | Key calls for each write and listing | Keyfall: `writes_need_few_key_calls_and_a_listing_none` |

| What users ask for | Test |
|---|---|
| Replace the data keys, not only their wrapping | Keyfall: `the_leaked_key_opens_everything_before_the_job_and_nothing_after` |
| Start now, and change the rate while it runs | Custodian: `a_sweep_obeys_pause_and_limit_and_takes_the_most_read_segment_first` |
| Show which keys are still needed | Keyfall: `reprotect_outlives_its_command_attaches_and_revokes_again_only_when_told` |
| Revoke one version | Scenarios: `revoking_version_3_of_5_rewrites_only_its_data`\* |
| Know when a key can go | Keyfall: `rule_4_a_stopped_node_blocks_destruction_until_it_is_back`. Control: `the_certificate_names_every_disk_that_has_not_confirmed` |
| Explain progress that stops short | Scenarios: `rule_3_a_chunk_with_no_good_copy_blocks_destruction_until_it_is_deleted`\* |
| Repeatable, machine-readable calls | Keyfall: `the_api_needs_a_token_and_a_repeated_order_applies_once` |

The lone copy is tried in ten places: the newest version, a second bucket, an old version, a held version, behind a
delete marker, an open upload, a write that never committed, dead space, a copy that repair made, and a former
member of its group. Each time its node is up and holds a lease, and is the only gap in the proof.
