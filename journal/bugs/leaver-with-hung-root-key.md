# An evicted key node whose root key's volume hung kept its keys

Found by a model-run test of restores and key nodes: `t4restore-leaver_with_hanging_root_key_keeps_keys.py`.

**How it showed.** The node restarted itself after its eviction and stayed in its start, with every key file and its identity.

**Cause.** It asked whether it had left only once its keys had opened, or failed to. The erasure of the root key had no time limit either, and the identity's came after it.

**Fix.** A start that has not opened its keys after 5 s asks meanwhile. The root key gets 30 s to be erased; then the node says to destroy it by hand, and erases its identity.

**Not done.** A time limit on the start would have ended members whose disks are only slow. A volume that hangs even in the lookup of the root key's path still holds the start up before all this.

**Cost.** None that was seen.

**Tests.** `x13_a_voter_that_has_left_erases_its_keys_and_identity_though_its_root_key_hangs` and `x13_a_root_key_volume_that_hangs_does_not_hold_up_a_leavers_erasure`.
Both fail with the fix switched off and pass with it, and the script holds.
