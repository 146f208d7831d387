# A rebuild fills the other disks

Found by a model-run test on real processes, with no script.

**How it shows.** With one of five nodes dead, the other four filled up.

**Cause.** Not traced. The rebuild seems to go on for as long as a target has room above its headroom, and leaves none for clients.

**Open.** `test_a_rebuild_leaves_room_for_clients` in `tests/clients/known_issues` is expected to fail.
