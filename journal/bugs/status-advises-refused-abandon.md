# `status` advised an abandonment that was refused

A model-run test of the operator's procedures found it, with `repro/open/operator-status_advises_refused_abandon`.

**How it showed.** With one of three voters restored, `status` advised abandoning the other two. That order was refused, and advised only to start one of the lost nodes.

**Cause.** `waiting_audits` offered `abandon` for all voters that were down, though most must remain.

**Fix.** If too few would remain, `status` says how many voters to add first. The refusal names that way too.

**Cost.** None.

**Tests.** `test_status_advises_no_abandonment_that_is_refused` and `status_offers_to_abandon_voters_only_if_most_remain`.

## Beside a storage node that is down

A model found it while reading the fix that has [every storage node asked](abandoning-forgets-later-voters.md). Without a leader, `status` advised abandoning the silent voter alone. That order is refused while a storage node is silent too.

**Fix.** A waiting voter that is asked for its health makes the same roll call as the order, at most once a second. Its advice says to start the silent storage nodes first, and gives the command that names them too for the case that they cannot be started.
That command alone would have been shorter. But after a power cut it would advise giving up nodes that are still booting.

**Cost.** While a storage node's machine is off, such a voter takes up to 0.7 s longer to answer `/healthz` and `/readyz`.

**Tests.** `status_names_the_storage_node_to_start_before_a_voter_can_be_abandoned`, and `one_command_ends_a_power_cut_that_a_key_voter_and_a_storage_node_do_not_survive`, which now also demands that its command was advised.
