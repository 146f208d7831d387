# Admin tokens were sent to an evicted key node's host

Found by a model-run test of the operator's tools.

**How it showed.** Replace a voter that is down, add an admin token, and run `keyfall status` with it. A mock with the evicted identity, on that voter's address, got the token.

**Cause.** Admin configs listed every key node in `cluster.toml`, which only grows, and an evicted node's certificate stays valid.

**Fix.** The attestation already records who has left, so the folder needs no second list. New configs leave those nodes out, and each update of the attestation removes them from the folder's configs. The eviction says that other copies must drop the address.

**Cost.** None. A config outside the folder names the node until its owner copies `endpoints`, as the manual says.

**Test.** `test_no_admin_config_in_the_folder_names_an_evicted_key_node`. It was seen to fail without the fix and to pass with it.

**Expected failure.** `test_a_config_outside_the_folder_sends_no_token_to_an_evicted_key_node` shows what is left. A mock with the evicted identity gets the token from each command.
