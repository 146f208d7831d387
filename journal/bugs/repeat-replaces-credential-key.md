# Each repeat of an order for all tenants replaced the credential key

A model-run test of the operator's tools found it. It has no script in `repro/`.

**How it showed.** Three repeats under one `Idempotency-Key` made three more keys, and outdated the backup.

**The cause.** That step was tied to no order.

**The fix.** It is skipped if the credential key was made after the order's first copy. A repeat whose first copy never got that far still replaces it.

**The cost.** None.

**The test.** `test_a_repeated_order_for_all_replaces_the_credential_key_once`.
