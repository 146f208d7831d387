# systemd restarted a former key node for ever

**How it showed.** A key node that had left and erased its keys exited 1 at each start, so the unit started it again every 2 s.

**Fix.** It exits 4, which the unit names in `RestartPreventExitStatus`. The service then stays failed, with the reason as its last line. A node that still has key files or its identity to erase exits 1 as before, since a later try may succeed.

**Not done.** Exit code 0 would tell a script that the node had run, and hide the advice to attest an erasure. A condition on the file `has-left` would also stop the start that erases a `keys/` which was mounted late.

**Tests.** `a_voter_that_has_left_keeps_no_identity_to_sign_with_and_is_given_none` checks the code and the unit's line. It was not tried under systemd.
