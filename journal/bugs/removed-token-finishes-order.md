# A removed admin token finished a request that it had begun

External script: `deploy-removed_token_finishes_order`. Found by a model-run test of deployments.

**How it showed.** A request's head was sent, the token was removed, and the body followed. It made a new token.

**Cause.** The token was checked once, before the body was read, and a body could take for ever.

**Fix.** The key node reads the whole body within 30 s, and then checks the token and its own lease again. An order can still wait for a leader after that, so from format 4
control also refuses an order whose actor's token is withdrawn.

**Cost.** Each admin request reads `admins.toml` twice.

**Tests.** `a_token_that_is_removed_finishes_no_request_that_it_had_begun` (`operator`) and `an_order_that_arrives_after_the_removal_of_its_token_is_refused`
(control's `state`) failed before the fix and pass with it. The script held.
