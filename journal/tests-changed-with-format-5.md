# Tests that changed with format 5

Two model-run reviews read every change to an existing test or checker against its predecessor. The first covers ed5a3f46 to a4a10305, and the second goes on to 0bc53af8. Neither wrote the changes. Nothing was built, and only the check that rule removals fit was run, so the proposed edits are untried. Tests with the same change count once.

76 changes were sound: as strict, stricter, or rightly gone with their code. The first review found 55 of them, and the second 21. Sixteen were weaker. Twelve of those are mended, and four are not.

| | Test | What it no longer checked | Mended? |
|---|---|---|---|
| 1 | The fault run's checks of disks and certificates | `kill-beside-dead` and `power-cut` excused every node | Yes. They excuse only the dead storage node |
| 2 | The simulation's old disks | A kill kept the restart proof, so rollbacks left a trace | Yes. The proof goes with the disk in scenarios, and in half of the seeded losses |
| 3 | The restart model's seeds that excuse silent voters | One voter that goes back with no trace. The promises said that a loss takes two | Yes. They now say one |
| 4 | Four tests of waits, and `late-mount` | Their kills kept the proof, so nothing waited | Yes. All five now cut the power |
| 5 | Six rule removals | Their edits no longer fitted the source | Yes. All fit, and CI checks that |
| 6 | The simulation's check of two copies | One move with two members down excused a group for good | Yes. The excuse ends with the move and its doubt |
| 7 | `test_a_node_of_four_that_is_being_evicted_gets_no_new_names` | Its one tenant might have no voter on that node | Yes. It writes to every tenant that is served |
| 8 | `restored_keys_leave_a_node_able_to_go_back_to_its_earlier_release` | It was deleted | Yes. It is back, on format 4 |
| 9 | `.ci/run` | A step that left no result passed | Yes. Each step must say "passed" |
| 10 | The restart model's 3,000 seeds | Only half could split | Yes. It runs 6,000 |
| 11 | `test_an_upload_that_ends_after_its_job_and_before_format_4_is_late` | It was deleted, and only its two halves are tested | No. Migrate a format 3 fixture with such an upload, and keep the last two checks |
| 12 | `the_ranges_serve_unaided_after_a_power_cut_before_any_eviction` | One assertion could not fail | Yes. That is gone, and the name says what is left |
| 13 | The rule removal `crash-clears` | It now names a test that only loses its leader. The former one, `a_peer_that_crashes_during_a_recovery_does_not_help_the_unheard_leader`, evidently passes without the rule. Only the model shows the lost write | No. Make that test fail without the rule, and name it again |
| 14 | The restart model's write-off after an abandonment | It is stricter in most cases. But it now writes off entries that a voter of the recovery's own list got while still a learner | No. Keep the longer of the old and the new prefix |
| 15 | The script `upkeys2`, which replaces `upkeys` | It drops the variant with an empty `keys/` at the upgrade, and takes any failed start for a refusal. Its log shows the right refusals | No. Keep running `upkeys control`, and demand both messages |
| 16 | The scenarios' `begin_evictions` | It answers any `ranges-need-it` refusal by sharing names, even for the first or only eviction, which must be accepted | Yes. Only after the first node |

The script `restores-operator-migrated` is as strict as its original. It only adds `keyfall migrate`.

## What else the second model-run review found

- The first review passed a wider write-off in the restart model, made after seeds had failed. It hid [a second leader](bugs/abandoning-forgets-later-voters.md). That is fixed for ranges, and the model now checks for two leaders.
- Control's search does not wait for silent key nodes, which the model calls the flaw `SilentNodesHaveNoReplica`. `docs/known-issues.md` states that limit, and `docs/promises.md` now does too.
- Seed 102197 showed [a bug](bugs/move-trusts-a-short-rollback.md) that was fixed later. The simulation's draws have changed since, so a scenario forces it. Seed 300717 was not run again after its check was changed.
- A key node had begun to end when its `keys/` went, though an earlier fix chose to run on. [That is undone](bugs/volume-mounted-over-running-key-node.md).

## After the reviews

`real_files_have_all_that_was_applied_before_the_log_may_be_cut` failed once, since a merge removed a file while the test copied the folder. It now pauses merges, which also keeps their syncs from standing in for the one that it checks. Nobody else has read that change.

## With relays

- `a_surge_is_spread_at_once_and_a_lesser_load_is_not` went with surge mode. `the_rate_of_arrivals_rises_at_once_and_falls_slowly` tests what replaced it.
- In `replicas/tests/relay.rs` the three stand-in holders are no longer storage nodes in the view. They cannot relay, and the square would put them in a row with gateways. The assertions are unchanged.
- `a_range_past_its_capacity_keeps_serving_and_refuses_the_rest_quickly` first judged seconds 5 to 7. In one of seven seeds the range was then still recovering from the first burst. It now judges seconds 8 to 11, by the same rates and times.
