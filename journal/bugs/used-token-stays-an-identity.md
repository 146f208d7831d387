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

**Expected failure.** `peers_refuse_a_token_that_a_host_used_which_cannot_write_its_key` shows what is left. The voters send their view to another holder of that token. Control does refuse to let that one start as the node. A lone voter that was starting did not answer such a holder in 60 s.
