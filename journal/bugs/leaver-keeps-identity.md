# A voter that left kept its identity if its root key was gone or read-only

Found by a model-run test of the operator's tools.

**How it showed.** After the eviction each start ended with an error about the root key file. The identity stayed, and with no root key the key files did too.

**Cause.** The ring had to open before control was asked, and a failure to erase the root key hid that the node had left. A cut between erasing the root key and the identity ended the same way.

**Fix.** A node whose ring does not open also asks control, and erases its key files unread. If the root key cannot be erased, the node goes on to its identity, and says to destroy that file by hand.

**Cost.** A start that fails for its root key takes some seconds longer if no leader answers.

**Test.** `a_voter_that_leaves_without_its_root_key_erases_its_keys_and_identity`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
