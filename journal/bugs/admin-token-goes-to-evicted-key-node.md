# Admin tokens were sent to an evicted key node's host

Found by a model-run test of the operator's tools.

**How it showed.** Replace a voter that is down, add an admin token, and run `keyfall status` with it. A mock with the evicted identity, on that voter's address, got the token.

**Cause.** Admin configs listed every key node in `cluster.toml`, which only grows, and an evicted node's certificate stays valid.

**Fix.** The attestation already records who has left, so the folder needs no second list. New configs leave those nodes out, and each update of the attestation removes them from the folder's configs. The eviction says that other copies must drop the address.

**Test.** `test_no_admin_config_in_the_folder_names_an_evicted_key_node`. It was seen to fail without the fix and to pass with it.

**The second fix,** for configs outside the folder. Before `keyfall` sends a token, it asks every endpoint, with no token, which key nodes have left. It then passes over any host whose certificate names one. A former node can accuse the others, so a node's word does not count against one that fewer accuse. In a tie neither gets the token.

| Option | Why not |
|---|---|
| Write what was learned into the config | The first command would still send the token, and configs are often read-only |
| Prove the token with a MAC over the connection | Key nodes keep only its hash, which the former node has too. That would become the secret |
| Take a node only once a majority vouches for it | `status` and `skip-recovery` must work with one key node |

**Cost.** One more connection to each key node for each command. A frozen key node delays a command by 0.2 s, and a frozen majority by 2 s.

**The third fix.** If only one of three or more endpoints answers, a config outside the cluster's folder sends it no token. The command asks again for 15 s, and then says to name that node alone. A flag was not added, since `endpoints` already can say that.
The folder's own configs are exempt, since evictions update them, and the procedures for a lone voter use them. `skip-recovery` names its node, and `status` needs no token to say that there is no leader.

**Left.** The token still goes to a former node if the config has under three endpoints, or if no other node that answers knows of the eviction. Other clients of the API must ask `/former-key-nodes` themselves.

**Tests.** `test_a_config_outside_the_folder_sends_no_token_to_an_evicted_key_node` and `a_former_node_can_neither_clear_itself_nor_outvote_the_members`. The first is expected to fail in its case where the config names no other.
