# A delivery did not withdraw a removed admin token

Found by a model-run test of the operator's tools. It has no script.

**How it showed.** `admin-token remove` exits 1 while control is down. After a delivery to each key node, the restarted cluster still took the token.

**Cause.** The removal dropped the name from the file with no mark, and the view's entry overrules the file.

**Fix.** The folder keeps the hash of each token that it removes, as a line `"removed:HASH" = ""`, and deliveries carry it. A key node refuses such a token whatever the view says. Under a lease it orders control to withdraw it, so one delivery is enough. The API refuses to add that hash again.

**Not chosen.** A mark by name. A key node that missed a later token of that name would withdraw that one. The line has the form of a withdrawn name because the earlier release keeps those through deliveries, and matches no token to them.

**Cost.** 77 bytes for each removed token in the folder and in key nodes' join tokens. A key node reads its file every two seconds. Several key nodes may each record the removal. A token that the folder never had must still be removed once control is back, as the command says.

**Tests.** `test_a_delivery_withdraws_a_token_that_was_removed_while_control_was_down`, `test_one_delivery_withdraws_a_token_on_every_key_node` and `a_removed_token_is_refused_whatever_the_view_and_later_deliveries_say`.

**A suspicion that did not hold.** A model noticed that a key node reports only the first removed name at each look, so one that control refuses would hold up the rest. But control refuses no name for itself: the check for the last admin applies only to orders that come with a token. The next look finds the next name, 2 s later.
`test_one_delivery_withdraws_each_of_several_tokens` removes the only admin and a viewer, and passed with no change.
