# The webhook's leaked secret was not named

A reading of the journal found it.

**How it showed.** After `reprotect --all` and a rotation of the access keys, `status` was clean, though the webhook's secret derived from the leaked key.

**Cause.** Only an incident asked about the webhook.

**Fix.** `status` has the problem `webhook-at-risk` until the webhook is set again. `reprotect --all` and `access-key at-risk` say so too.

**Cost.** The view has one number for all leaks. So the problem also shows after a storage node's theft, though that node cannot ask for the webhook's secret. There is no waiver, since one command ends it.

**Left.** An order in format 6 left no mark, and nothing tells its new credential key from an eviction's. This release no longer runs that format.

**Test.** `a_leak_of_every_key_names_the_webhook_and_its_repeat_voids_no_waiver`.
