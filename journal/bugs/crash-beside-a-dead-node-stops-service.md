# A crash or a clean restart beside a dead node stopped service

Scripts: `large-voter_restart_beside_a_dead_one`, `large-crash_while_a_zone_is_down`, `large-power_cut_loses_a_node`, `large-power_cut_loses_a_voter`.

**How it showed.** With one of five storage nodes down, killing and restarting the others left ranges without a leader until its eviction. With one of three key voters down,
a clean restart of another failed every request until an operator skipped its recovery.

**Cause.** A voter could not tell a crash from a rollback, so its own log never counted. Key voters recorded no clean stop.

**Fix.** The [restart proof](../restart-proof.md), and a key voter's stop record.

**Tests.** `groups proof::*` on the real log; `killed_nodes_serve_again_unaided_beside_a_dead_key_voter_and_a_dead_storage_node` and
`a_key_voter_that_stops_cleanly_beside_a_dead_one_votes_again_after_a_reboot` on real processes; the fault run's `reboot` and `kill-beside-dead`.
Each of the fourteen rules `11-proof*`, `11-stop-*` and `11-abandon-gap` in `tests/rule-removal/rules.toml` was switched off in turn, and its test failed.

**Changed tests.** `flip_a_bit_of_the_last_commit` now excuses the leader, since without that no doubtful log could have counted, and `suspect-log` passed with its rule out.
`an_upgraded_voter_recovers_among_the_first_release_beside_a_dead_one` went with the peers of format 1.
