# Webhook repeat shows later secret

A model-run test of keys and evidence found it, with `repro/open/keys-repeated_webhook_order_shows_later_secret`.

**How it showed.** `POST /webhook` was sent with an `Idempotency-Key`. Another admin then set the same address again, which makes a new secret. A repeat of the first request got that later secret, and the audit had no entry for it.

**The cause.** A repeated order changes nothing, and the handler then derived the secret of whatever webhook was stored. It looked for a later order only by comparing the address.

**The fix.** Control stores the order's id with the webhook. A repeat gets the secret only if its own order is the stored one, and each such showing is audited as `show-webhook-secret`.

**What it cost.** A field of format 6. Without that field, the fix at first [refused every repeat during an upgrade](webhook-repeat-is-refused-in-upgrade.md).

**The test.** `test_a_repeated_webhook_order_shows_only_its_own_secret_and_is_audited`.
