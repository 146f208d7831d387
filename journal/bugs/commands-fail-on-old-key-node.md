# In an upgrade, new commands failed with "no such route"

Found by a model-run test of the operator's orders: `t4orders-commands_fail_on_old_key_node.py`.

**How it showed.** With only the first key node on the earlier release, `audit verify --archive` and `key prune` exited 1. On format 3, `access-key confirm` failed with a serialization error.

**Cause.** The command took the first key node's 404 as final. `access-key confirm` did not check the format before it sent an order that only format 4 can encode.

**Fix.** While the format is not the newest, a command takes that answer to the next key node, and exits 3 if none knows the route. `access-key confirm` exits 3 before format 4.

**Cost.** If one key node is old and the others are down, the refusal takes 15 s.

**Tests.** `a_command_goes_on_to_another_key_node_if_its_own_is_too_old_for_it`, and a step in `a_restore_before_format_4_revives_no_access_key_and_no_token`.
Both fail without the fix and pass with it, and the script holds.
