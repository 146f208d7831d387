# A delivery does not withdraw a removed admin token

**Open.** Found by a model-run test of the operator's tools.

**How it shows.** `admin-token remove` exits 1 while control is down. It advised a delivery to each key node meanwhile. After that delivery, the restarted cluster still takes the token.

**Cause.** The removal drops the name from the file with no mark, and the view's entry overrules the file.

**Done so far.** Only the command's advice is corrected.

**Test.** `test_a_delivery_withdraws_a_token_that_was_removed_while_control_was_down` is expected to fail.
