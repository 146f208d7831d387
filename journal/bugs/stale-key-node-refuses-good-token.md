# A key node that was cut off called a good token unknown

External script: `deploy-stale_key_node_refuses_good_token`. Found by a model-run test of deployments.

**How it showed.** `key revoke` with a new token failed with 401, since the first key node in `admin.toml` had not heard of it. A command turns to another node only on 503.

**Cause.** The node looked at its list of tokens before it looked at its lease.

**Fix.** Without a lease it answers 503, at once if it does not know the token. `admin-token add` now waits, as `remove` does, until each node has the change or has lost its lease.

**Cost.** With a node cut off, `admin-token add` takes up to a lease.

**Test.** `a_key_node_without_a_lease_calls_no_token_unknown` failed before the fix and passes with it. The script held.
