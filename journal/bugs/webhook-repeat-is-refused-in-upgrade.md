# Webhook repeat is refused in upgrade

**This is open.** A model-run test of recent fixes found it, with `repro/open/break1-webhook_repeat_refused_in_upgrade`.

**How it shows.** Until the format is 6, a repeated `POST /webhook` is refused as if a later order had come. Set the webhook anew. A `reprotect` that the earlier release refused can also get one more false `job-open`.

**The cause, by reading.** It came with the fix that shows a repeat only its own secret. Format 5 does not store which order set the webhook.

**A proposed fix.** Derive part of the secret's salt from the order's id. Nothing was tried yet.

**The test.** There is none yet.
