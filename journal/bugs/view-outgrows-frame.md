# No node can start once the view is over 32 MiB

Script: `repro/cases/stress-view_outgrows_frame.py`. Found by a model-run test of limits under stress.

**How it shows.** After 165,000 accepted tenants, a restarted storage node waited for ever. The test reaches that size with enormous names of zones, to stay small.

**Cause.** A start fetches the whole view in one frame, and drops the error (`member/src/follow.rs`). No order is refused for the view's size.

**Open.** `test_a_node_starts_with_a_view_of_over_32_mib` in `tests/clients/known_issues` is expected to fail.
