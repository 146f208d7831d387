# A repeated creation showed a later secret, unaudited

External script: `keys-replayed_create_shows_later_secret`. Found by a model-run test of the keys.

**How it showed.** The answer had a secret that the order never made, and the audit had no `show-access-key`.

**Cause.** Control skipped the entry whenever this order had once made the tenant. A repeat that added an access key had none either.

**Fix.** Only the call that makes a key shows it without that entry.

**Cost.** An order that is sent again after a change of leader may add an entry.

**Test.** `each_secret_that_a_repeated_order_shows_is_audited` fails without the fix and passes with it. The script holds.
