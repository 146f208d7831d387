# An order of a replaced admin token still applied

What [an earlier fix](removed-token-finishes-order.md) left. Shown on the state machine; it has no script.

**How it showed.** A token was removed and its name got a new one. An order of the old token that arrived then made a token.

**Cause.** Control went by the name.

**Fix.** From format 4 an order carries its token's hash, which must still be the name's. The hash is left out where repeats are recognised, so a repeat under a new token is not obeyed twice.

**Cost.** 66 bytes for each order.

**Test.** `an_order_that_arrives_after_its_admin_got_a_new_token_is_refused`. It fails without the fix and passes with it.
