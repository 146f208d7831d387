# Webhook repeat is refused in upgrade

A model-run test of recent fixes found it. It has no script.

**How it showed.** Until the format was 6, a repeated `POST /webhook` was refused as if a later order had come.

**Cause.** It came with the fix that shows a repeat only its own secret. Format 5 does not store which order set the webhook.

**Fix.** In format 5, half of the secret's salt is the order's id.

**Cost.** Such a salt has 64 random bits, not 128. The secret is still derived from the credential key.

**Still open.** The earlier release draws the whole salt at random. So the repeat of an order that it took is refused, since nothing tells its secret from a later one's. A `reprotect` that it refused was also seen to get one more false `job-open`. That has no test.

**Test.** `test_a_webhook_order_of_format_5_shows_its_repeat_only_its_own_secret` fails without the fix.

**Expected failure.** `test_the_repeat_of_a_webhook_order_that_the_earlier_release_took_shows_its_secret` repeats an order in a stored cluster that 0.2.0 wrote. The repeat is refused after the upgrade too. The fixture of format 5 would not do, since the command that set its webhook chose a random `Idempotency-Key`.
