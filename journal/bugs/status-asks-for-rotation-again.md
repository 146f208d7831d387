# `status` asked for a rotation that was made already

A model-run test of an operator's tasks found it.

**How it showed.** For the whole overlap after `access-key rotate --all`, `status` gave the same advice. Following it put an end on every successor.

**Cause.** The problem had one text, whether or not the keys had successors. The incident's step had a second one, which still advised `--all` if only one tenant was left.

**Fix.** One function words both. It gives the overlap's end once every key is replaced, and names the tenants that are left if others have safe successors. `rotate` still asks nothing, since scripts run it.

**Tests.** `status_asks_for_no_rotation_that_would_end_a_safe_successor`, and the end of `a_leak_of_every_key_names_the_webhook_and_its_repeat_voids_no_waiver`.
