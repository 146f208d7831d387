# Two removals at once left no lasting admin token

External script: `repro/open/keys-last_admin_token_is_removed`. Found by a model-run test of the keys.

**How it showed.** Both removals got 200, and only a token with an expiry was left.

**Cause.** Only the key node counted the other tokens, before it passed the order on.

**Fix.** From format 6 the state machine counts too. It does not know a token that only a key node's file has, so the key node first has that adopted if no other remains.

**Cost.** Such a removal also leaves `adopt-admin-token` in the audit.

**Test.** `no_token_replaces_another_and_the_last_unlimited_one_stays`.
