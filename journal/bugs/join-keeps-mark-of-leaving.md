# `join` kept the mark of a key node that had left

Found by a model that read the code. It has no script.

**How it showed.** A new node was joined in the folder of one that had left, after its config was removed. `identity/has-left` stayed, and a start that finds it erases the identity.
A delivery to the node that had left also gave it an identity to sign with again.

**Cause.** `join` did not look for the file.

**Fix.** It removes the file for a new node, and refuses the old one.

**Test.** `a_host_whose_node_has_left_takes_a_new_node_but_not_that_one`. It failed with the fix switched off, and passes with it.
