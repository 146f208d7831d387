# A waiting `key destroy` overrode a later cancellation

External script: `keys-waiting_destroy_undoes_cancel`. Found by a model-run test of keys and orders.

**How it showed.** `key destroy --wait` waited for a sweep. Another version was revoked, and both were set for next week. When the sweep ended, both were destroyed.

**Cause.** The wait was in the command line, which sent a new order for every revoked version once there was proof.

**Fix.** The command names the versions that are revoked at its start, leaves an order to destroy them on proof, and follows it. It exits 3 if a later order has put that off. `key prune` looks at each tenant again just before its orders, and orders no destruction if its revocation found the versions revoked.

**Cost.** The order outlasts an interrupted command, as that of `reprotect` does.

**Test.** `a_waiting_destruction_gives_way_to_a_later_order_and_takes_no_later_version`. It fails without the fix and passes with it, and the script holds.

**What failed on the way.** At first the prune looked again only once, after its question. A model-run test of the fix put a destruction off while it worked through 150 tenants. `a_prune_leaves_alone_a_version_whose_destruction_was_put_off_since_it_looked` covers the new look. A prune is still two orders, and one that comes between them is overridden; making it one belongs with the interrupted prune.
