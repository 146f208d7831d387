# An evicted key node whose root key's volume hung kept its keys

Found by a model-run test of restores and key nodes: `t4restore-leaver_with_hanging_root_key_keeps_keys.py`.

**How it showed.** The node restarted itself after its eviction and stayed in its start, with every key file and its identity.

**Cause.** It asked whether it had left only once its keys had opened, or failed to. The erasure of the root key had no time limit either, and the identity's came after it.

**Fix.** A start that has not opened its keys after 5 s asks meanwhile. The root key gets 30 s to be erased; then the node says to destroy it by hand, and erases its identity.
At first the lookup of the root key's path still came before all this, and one that hung or failed kept the keys. It now runs beside the question, and counts as part of opening the keys.

**Not done.** A time limit on the start would have ended members whose disks are only slow. A directory that has never had keys looks its root key up first, since it may have to make one.

**Cost.** A member whose root key's path is wrong first asks whether it has left, so its error comes some seconds later if no leader answers.

**Tests.** `a_voter_that_has_left_erases_its_keys_and_identity_though_its_root_key_hangs` and `a_root_key_volume_that_hangs_does_not_hold_up_a_leavers_erasure`.
Both fail with the fix switched off and pass with it, and the script holds.
`test_a_leaver_erases_its_keys_though_its_root_key_cannot_be_looked_up` has a lookup that hangs, and a folder that is gone. Both fail on the build before, and pass now.
