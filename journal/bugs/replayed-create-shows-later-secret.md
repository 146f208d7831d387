# A repeated creation shows a later secret, unaudited

Script: `repro/cases/keys-replayed_create_shows_later_secret.py`. Found by a model-run test of the keys.

**How it shows.** The answer had a secret that the order never made, and the audit had no `show-access-key`.

**Cause.** Control shows the oldest access key, and skips the entry whenever this order once made the tenant (`driver/orders.rs`).

**Open.** `test_a_repeated_creation_shows_no_later_secret_unaudited` in `tests/clients/known_issues` is expected to fail.
