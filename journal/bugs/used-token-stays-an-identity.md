# A used or expired join token stayed a valid identity

Found by reading the stated limits. It has no script.

**How it showed.** Control refused a second start with a token. But the token holds a certificate and its private key, and every other call
went by the certificate alone. Whoever had seen a storage node's token could read every tenant's objects, for five years.

**Cause.** Only the registration knew about hosts.

**Fix.** [Host keys and pins](../host-keys.md). A node that has never joined is no longer sent the view either.

**Tests.** `peers_refuse_a_token_once_it_is_used_or_has_expired`, `nodes_from_tokens_outlast_their_deadlines_an_empty_disk_a_renewal_and_new_hosts`,
`a_voter_is_told_that_its_token_was_used_on_another_host`, and the files `net/tests/net/hosts.rs` and `control/tests/state/pins.rs`.
The second failed once, since it stopped a node within half a second of a delivery, before the node had spent the token. It now waits for that.
With `Pins::admit` made to admit everyone, all three tests of `net/tests/net/hosts.rs` failed.

**The second fix.** A host that could not write `host.key` was not pinned, so peers served any other holder of its token. It now derives a key from its secret number, which is in no token and already lets a host be pinned again. A key in memory would change at each start, and voters that all restart would then refuse each other. `peers_refuse_a_token_that_a_host_used_which_cannot_write_its_key` shows it.

**Left.** A starting node has no pins, and a restored control has none for its voters, which may be on any hosts. To refuse there needs a pin that is known to be current, and that needs a leader, which needs those calls. A lone voter that was starting did not answer a holder of a spent token in 60 s. An unused token is an identity by design.

**Expected failure.** `test_a_restored_control_gives_no_key_for_a_voters_spent_token`. A second host is refused with a voter's spent token. After a restore it starts before that voter, with neither the backup nor its key, becomes the voter, and is sent every key.
