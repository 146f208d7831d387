# A paused sweep moves data off sound nodes

Script: `repro/cases/keys-pause_moves_data_off_node.py`. Found by a model-run test of the keys.

**How it shows.** After a pause of 45 s, four equal nodes ended with 15 to 26 groups.

**Cause.** `time_sweeps` in `state/health.rs` divides by the time since the job began, pauses included.

**Open.** `test_a_pause_moves_no_groups` in `tests/clients/known_issues` is expected to fail.
