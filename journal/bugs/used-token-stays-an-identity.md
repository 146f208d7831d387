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

**The third fix.** A restore dropped the voters' pins, since they may be on any hosts. So a second host with a voter's spent token, and with neither the backup nor its key, could start before that voter, become it, and be sent every key.
From format 6 a restore keeps those pins as it does a storage node's: they refuse what the backup knows to be spent, and admit any later token. It keeps the used tokens too, or the voter's first start would have made the spent one good again.
A restored voter applies the pins from its start, so that such a host is not sent the log that has the backup. A pin's time is cut to that of the restore, since a clock that was ahead would make every new token seem expired.

- To ask each voter for proof that it has the backup would shut out one that was not restored, which the manual allows. What voters say of their backups as they found control is no proof, since any host may ask for it and repeat it.
- Voters that were all given their spent tokens on new hosts would now refuse each other. So `backup restore --control` refuses such a host before it copies anything, and says to give it a new token, as the manual always did.

`test_a_restored_control_gives_no_key_for_a_voters_spent_token` and `test_a_restore_on_fresh_hosts_refuses_spent_tokens_and_takes_new_ones` failed before this, and pass. `a_restored_control_refuses_a_voters_spent_token_before_and_after_that_voter_starts` has each identity that the real voter may bring. No test has a host that lies about its backup.

**Left.** An unused token is an identity by design.

**The fourth fix.** A backup cannot tell a token that was spent after it from the new one that a fresh host must bring. So a restored control [admits only restored hosts](../restored-hosts.md) until the storage nodes have told it, and then takes the voters' pins from them. `test_a_restored_control_gives_no_key_for_a_token_spent_after_the_backup` was an expected failure, and now also demands that the host is refused in the end.

**The fifth fix.** A starting storage node had no pins, and so gave the view on its disk to any holder of a key node's spent token. It now applies the pins of that view before it answers a call. Like a restored control's, they refuse only what they know to be spent, so they need not be current. A voter that has lost only its `host.key` needs a new token before such a node answers it. `a_storage_node_refuses_a_spent_token_before_it_has_heard_from_control` shows it. A key learner and an empty disk store no view, and have nothing to give before they get one.
