# Were the tests of operators' slips ever seen failing?

**Problem.** Most were written after their fixes, so they might have passed without them.

A test that drives the binary was run against release 0.1.0 (021fbf0), and its failure was read. For the others, one build had each fix behind a switch, and
each test passed with its fix and failed without. That shows that it guards the fix, and not that 0.1.0 itself fails it.

| Row | Test | Run on | It failed with |
|---|---|---|---|
| A1 | `a1_a_second_leak_…` | 0.1.0 | Exit 0, and the leaked key still active |
| A2 | `a2_an_older_backup_…` | 0.1.0 | The leaked key never went out of use |
| | `a2_a_segment_under_another_key_…` | No check of a segment's fingerprint | Its assertion on that segment |
| A3 | `a3_a_backup_is_left_alone_…` | 0.1.0 | Exit 0 without the backup key |
| A4 | `a4_most_storage_nodes_start_once_…` | 0.1.0 | The nodes never settled once their disks were back |
| A5 | `a5_an_unknown_record_…`, `a5_a_later_format_of_fjall_…` | A later format counts as damage | "Damaged" |
| A6 | `a6_a_range_is_rebuilt_…` | 0.1.0; an order that rebuilds nothing | No advice in `status`; 503 |
| A7 | `a7_a_jump_of_every_clock_…`, `a7_retention_outlasts_…` | Retention ignores the steady clock | Their assertions |
| A8 | `a8_the_directory_…`, `a8_a_swapped_disk_…` | Former disks are not consulted | Their assertions |
| A9 | `a9_an_idempotency_key_…` | 0.1.0 | 200 and the earlier result |
| A10 | `a10_a_rotation_replaces_…` | Links are not followed | The link's target was never written |
| A11 | `a11_a_key_node_that_unwraps_wrongly_…` | The first `BadWrap` is believed | A failed read |
| A12 | `test_a12_metadata_that_is_not_ascii_…` | 0.1.0 | 200, and no such header |
| A13 | `a13_a_suggested_command_…` | 0.1.0 | An unquoted name |
| A14 | `a14_a_sweeps_totals_…` | Totals are not saved | Wrong totals after a crash |
| | `a14_f4_a_dry_run_…` | 0.1.0 | The dry run never counted the deleted copies |
| A15 | `a15_a_closed_pipe_…` | 0.1.0 | Exit 0 in place of 3 |
| A16 | `a16_c6_a_file_…` | 0.1.0 | A good certificate was called invalid |
| A17 | `a17_full_disks_…`, `a17_a_voter_…` | The catalog never finds itself short of room | The reserve was used up |
| A18 | `a18_fences_are_stored_…` | The file of fences is replaced, not overwritten | `StorageFull` |
| A19 | `a19_a_full_disk_…` | The audit leaves no room | The reserve was used up |
| A20 | `a20_reads_go_on_…`, `a20_a_copy_…` | No new chain, and no copy set aside | The audit could not be synced |
| A21 | `a21_status_needs_no_leader_…` | 0.1.0 | "Control cannot be reached", and no step |

Three tests failed on 0.1.0 for another reason than their fault: an unknown flag or command, or a missing JSON field. A1 therefore got a test of its own, and A2's asks for the keys' states first.
`a19_archived_entries_…` tests a command that 0.1.0 lacks. A12 got a test of its own too, since the first also sent headers that 0.1.0 refuses.

## The manual's procedures

| Procedure | Test |
|---|---|
| An object with no good copy | `an_object_with_no_good_copy_…` |
| Two disks of one group; all three | `a_group_that_has_lost_two_disks_…`; `a_group_that_has_lost_every_disk_…`, on control's state alone |
| A range has lost most of its disks | `a4_everything_reads_again_…`, `a6_a_range_…` |
| Evict a dead node, and let it back; drain one | `a_dead_node_is_evicted_…`; `d18_…` |
| Replace a disk; a key node | `every_disk_is_replaced_in_turn`; `nodes_find_voters_…` |
| No leader after a restart | `a21_…`, `key_nodes_that_all_stopped_…`, `a_crashed_storage_node_…` |
| A new port; a new host | `e7_…`; `every_node_moves_…` |
| Rotate root keys; a lost one | `after_a_rotation_…`; `a_node_whose_root_key_is_lost_…` |
| Restore keys | `a_backup_brings_back_lost_keys_…` |
| Restore every key node; from the last disk; past a voter that left | `a_backup_replaces_every_key_node`; `the_last_voter_…`; `a2_a_backup_from_before_a_voter_…` |
| Replace the CA; admin tokens | `the_ca_is_replaced_…`; `admin_tokens_and_access_keys_…` |
| Archive the audit; repair it | `a19_archived_entries_…`; `audit_verify_names_a_changed_or_removed_entry` |
