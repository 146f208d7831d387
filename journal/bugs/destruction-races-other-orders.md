# `key prune` and `key destroy` race other orders

Open. What [the fix for a waiting destruction](waiting-destroy-undoes-cancel.md) left; found by reading it.

**How it shows.** While a prune's revocation waits for a dead node, the destruction is put off by a week. The prune then makes it due at once.
And `key destroy`, started while nothing is revoked, destroys a version that is revoked while it waits for "yes".

**Cause.** A prune is two orders, and the second does not check what came between. `key destroy` names the versions that it saw, but an empty list means every revoked version.

**Tests.** `test_a_running_prune_gives_way_to_an_order_that_puts_its_destruction_off` and `test_a_destruction_takes_no_version_that_was_revoked_during_its_question`, both seen to fail.
